<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>custody</groupId>
    <artifactId>custody-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>custody-server</artifactId>

  <dependencies>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>custody</groupId>
      <artifactId>custody-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.10.0</version>
    </dependency>
  </dependencies>
</project>
