<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>custody</groupId>
    <artifactId>custody-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>custody-client</artifactId>

  <dependencies>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-lineage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-job</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-keys</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
