<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>spinecut-client</artifactId>
  <description>The Java client of the HTTP API.</description>

  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.jr</groupId>
      <artifactId>jackson-jr-objects</artifactId>
    </dependency>
  </dependencies>
</project>
