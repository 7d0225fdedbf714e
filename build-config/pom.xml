<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sitemirror</groupId>
    <artifactId>sitemirror-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>sitemirror-build-config</artifactId>
  <packaging>pom</packaging>
  <name>SiteMirror style check</name>
  <description>Runs Checkstyle on all modules. No module depends on it, so it runs while the others compile.</description>

  <profiles>
    <profile>
      <id>static-checks</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-checkstyle-plugin</artifactId>
            <version>3.6.0</version>
            <dependencies>
              <dependency>
                <groupId>com.puppycrawl.tools</groupId>
                <artifactId>checkstyle</artifactId>
                <version>12.3.1</version>
              </dependency>
            </dependencies>
            <configuration>
              <configLocation>${project.basedir}/checkstyle.xml</configLocation>
              <consoleOutput>true</consoleOutput>
              <sourceDirectories>
                <directory>${project.basedir}/../client/src</directory>
                <directory>${project.basedir}/../worker/src</directory>
                <directory>${project.basedir}/../gateway/src</directory>
                <directory>${project.basedir}/../testbed/src</directory>
                <directory>${project.basedir}/../packaging/src</directory>
              </sourceDirectories>
            </configuration>
            <executions>
              <execution>
                <phase>validate</phase>
                <goals>
                  <goal>check</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
