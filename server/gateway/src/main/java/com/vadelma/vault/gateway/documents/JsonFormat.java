package com.vadelma.vault.gateway.documents;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A document that holds no secret. */
record JsonFormat<T>(
    String name,
    Class<T> type,
    ToLongFunction<T> versionGetter,
    Path file,
    String clusterId,
    Function<Path, T> reader,
    FileWriter<T> writer)
    implements DocumentFormat<T> {
  private static final List<String> ADDRESS_KEYS =
      List.of("host", "port", "http_port", "forward_port", "raft_port");

  @FunctionalInterface
  interface FileWriter<T> {
    void writeDurably(T value, Path file) throws IOException;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getVersion(T value) {
    return versionGetter.applyAsLong(value);
  }

  /** Ignores addresses: a wrong one fails the TLS handshake, which the status shows. */
  @Override
  public boolean hasOtherContent(T left, T right) {
    return !removeAddresses(left).equals(removeAddresses(right));
  }

  private JsonNode removeAddresses(T value) {
    // Decoding sorts the sets.
    JsonNode tree = Json.MAPPER.valueToTree(decode(encode(value)));
    tree.findParents("host").forEach(member -> ((ObjectNode) member).remove(ADDRESS_KEYS));
    return tree;
  }

  @Override
  public T skipVersions(T value, long count) {
    ObjectNode tree = Json.MAPPER.valueToTree(value);
    return decode(Json.toBytes(tree.put("version", getVersion(value) + count)));
  }

  @Override
  public byte[] encode(T value) {
    return Json.toBytes(value);
  }

  @Override
  public T decode(byte[] bytes) {
    return type == Membership.class
        ? type.cast(MembershipMessage.decode(bytes))
        : Json.fromBytes(bytes, type);
  }

  @Override
  public boolean appliesBeforeDurable() {
    return type == Credentials.class;
  }

  @Override
  public Path getFile() {
    return file;
  }

  @Override
  public T readValue() {
    return reader.apply(file);
  }

  @Override
  public void writeValueDurably(T value) throws IOException {
    writer.writeDurably(value, file);
  }

  @Override
  public byte[] readProtectedFile(Path path) throws IOException {
    return Json.toBytes(ChecksummedFiles.readTree(path));
  }

  @Override
  public void writeProtectedFileDurably(Path path, byte[] content) throws IOException {
    ChecksummedFiles.writeFileDurably(path, Json.MAPPER.readTree(content), clusterId);
  }
}
