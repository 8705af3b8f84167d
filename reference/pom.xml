<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>spinecut-reference</artifactId>
  <description>Sequential evaluators that check the engine.</description>

  <dependencies>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-query</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-synthetic</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-formats</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
