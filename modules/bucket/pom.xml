<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.piton</groupId>
    <artifactId>piton-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>piton-bucket</artifactId>
  <description>Object storage behind one interface, and a directory that implements it.</description>

  <dependencies>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-io</artifactId>
    </dependency>
  </dependencies>
</project>
