<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>custody</groupId>
    <artifactId>custody-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>custody-simulator</artifactId>

  <dependencies>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-promises</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-known-bug</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
