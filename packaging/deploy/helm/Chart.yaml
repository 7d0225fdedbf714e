apiVersion: v2
name: sitemirror
description: The SiteMirror workers of one site, and the gateways of its applications
version: 0.3.0
appVersion: 0.3.0
