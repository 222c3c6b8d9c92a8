<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.vadelma.vault</groupId>
    <artifactId>vadelma-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vadelma-migration</artifactId>
  <description>Converts the stored data of releases 0.1.0 to 0.4.0 for the oblivious engine</description>

  <dependencies>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ozone</groupId>
      <artifactId>hdds-erasurecode</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-fhir</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-testing</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
