<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>spinecut-columns</artifactId>
  <description>A tile's columns of numbers and text, and the kernels that work on them.</description>

  <dependencies>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-tree</artifactId>
    </dependency>
  </dependencies>
</project>
