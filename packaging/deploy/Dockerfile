# Build in the extracted release directory: docker build --file deploy/Dockerfile --tag sitemirror .
# The native TLS and epoll libraries need glibc, so do not use an Alpine image.
FROM eclipse-temurin:17-jre
COPY lib /opt/sitemirror/lib
COPY bin /opt/sitemirror/bin
ENV PATH=/opt/sitemirror/bin:$PATH
USER 10001:10001
EXPOSE 7400 7401 7402
ENTRYPOINT ["sitemirror"]
CMD ["--help"]
