<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.piton</groupId>
    <artifactId>piton-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>piton-sim</artifactId>
  <description>Generators, load, faults, the promise checker and peer benchmarks.</description>

  <dependencies>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-cache</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-workspace</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-git</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-cluster</artifactId>
    </dependency>
  </dependencies>
</project>
