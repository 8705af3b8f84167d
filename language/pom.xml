<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>spinecut-language</artifactId>
  <description>The syntax of queries, and the logical plan that it gives.</description>

  <dependencies>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-tree</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
