package com.vadelma.vault.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.provider.ShareReader.StoredShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The steps of the demo. Each checks what it prints, and throws IOException on a mismatch. */
final class Demo {
  private static final String PATIENT_ID = "Patient/1001";
  private static final String OBSERVATION_ID = "Observation/2001";
  private static final String CONDITION_ID = "Condition/3001";
  private static final String INSPECTED_NODE = "p0-n0";
  private static final int SHOWN_SHARE_COUNT = 3;
  private static final int SHOWN_SHARE_BYTES = 16;
  private static final int ITEM_BYTES =
      StoredArray.ITEM_SLOTS * (StoredArray.SHARE_BYTES + SlotCipher.OVERHEAD_BYTES);

  private final LocalCluster cluster;
  private final VaultClient client;
  private final Map<String, byte[]> expectedBodies = new TreeMap<>();

  Demo(LocalCluster cluster, VaultClient client) {
    this.cluster = cluster;
    this.client = client;
  }

  void runSteps() throws IOException {
    System.out.println("\n2. Storing, fetching and deleting records.");
    storeRecord(PATIENT_ID, "\"name\":[{\"family\":\"Mäkinen\",\"given\":[\"Aino\"]}]");
    storeRecord(OBSERVATION_ID, "\"code\":{\"text\":\"Heart rate\"},\"valueInteger\":72");
    storeRecord(CONDITION_ID, "\"code\":{\"text\":\"Asthma\"}");
    fetchRecord(PATIENT_ID);
    client.delete(CONDITION_ID);
    expectedBodies.remove(CONDITION_ID);
    printOperation("DELETE", CONDITION_ID, "deleted");
    fetchRecord(CONDITION_ID);

    System.out.println("\n3. Killing a gateway and one node of each provider with SIGKILL.");
    List<String> killedNames = List.of("g0", INSPECTED_NODE, "p1-n1", "p2-n2", "p3-n0");
    cluster.killNodes(killedNames);
    System.out.println("   Killed " + String.join(", ", killedNames) + ". Service goes on:");
    storeRecord(OBSERVATION_ID, "\"code\":{\"text\":\"Heart rate\"},\"valueInteger\":68");
    for (String id : List.of(OBSERVATION_ID, PATIENT_ID, CONDITION_ID)) {
      fetchRecord(id);
    }

    System.out.println("\n4. What a provider holds: the disk of node " + INSPECTED_NODE + ".");
    showShares(cluster.getDataDirectory(INSPECTED_NODE));
    searchFiles(cluster.getDataDirectory(INSPECTED_NODE));

    System.out.println("\n5. Killing the rest of provider 0. Requests are refused, never wrong.");
    cluster.killNodes(cluster.getProviderNodeNames(0));
    ApiResponse response = client.send(1, ApiRequest.forRecord("GET", PATIENT_ID));
    printOperation("GET", PATIENT_ID, response.describeProblem());
    checkStep(response.getStatus() == 503, "the request was not refused");
    System.out.println("   Starting provider 0 again.");
    for (String name : cluster.getProviderNodeNames(0)) {
      cluster.startNode(name);
    }
    fetchRecord(PATIENT_ID);
  }

  private void storeRecord(String id, String fields) {
    int slashIndex = id.indexOf('/');
    byte[] body =
        "{\"resourceType\":\"%s\",\"id\":\"%s\",%s}"
            .formatted(id.substring(0, slashIndex), id.substring(slashIndex + 1), fields)
            .getBytes(UTF_8);
    String etag = client.put(id, body).etag();
    expectedBodies.put(id, body);
    printOperation("PUT", id, body.length + " bytes, ETag " + etag);
  }

  private void fetchRecord(String id) throws IOException {
    Optional<byte[]> body = client.get(id).map(StoredRecord::body);
    printOperation("GET", id, body.map(bytes -> new String(bytes, UTF_8)).orElse("not found"));
    checkStep(Arrays.equals(body.orElse(null), expectedBodies.get(id)), id + " came back wrong");
  }

  private static void showShares(Path dataDirectory) throws IOException {
    try (var reader = ShareReader.open(dataDirectory)) {
      // Log batches and the backup have other lengths than the arrays' items.
      List<StoredShare> shares =
          reader.listShares().stream().filter(share -> share.length() == ITEM_BYTES).toList();
      List<Integer> lengths = shares.stream().map(StoredShare::length).distinct().toList();
      checkStep(lengths.size() == 1, "the shares have the lengths " + lengths);
      System.out.printf(
          "   %d items of 16 shares, each of %d bytes, under random-looking labels. Most are unused"
              + " pads.%n",
          shares.size(), lengths.getFirst());
      for (StoredShare share : shares.stream().limit(SHOWN_SHARE_COUNT).toList()) {
        byte[] bytes = reader.readShare(share.label()).orElseThrow();
        System.out.printf(
            "   label %s  bytes %s...%n",
            share.label(), HexFormat.of().formatHex(bytes, 0, SHOWN_SHARE_BYTES));
      }
    }
  }

  private static void searchFiles(Path dataDirectory) throws IOException {
    List<String> terms = List.of(PATIENT_ID, "resourceType", "Heart rate", "Asthma");
    try (var files = Files.walk(dataDirectory).filter(Files::isRegularFile)) {
      for (Path file : files.toList()) {
        String content = Files.readString(file, ISO_8859_1);
        checkStep(terms.stream().noneMatch(content::contains), file + " holds plaintext");
      }
    }
    System.out.println("   A search of all its files finds none of " + terms + ".");
  }

  private static void printOperation(String method, String id, String result) {
    System.out.printf("   %-6s %-16s  %s%n", method, id, result);
  }

  private static void checkStep(boolean passed, String failure) throws IOException {
    if (!passed) {
      throw new IOException("the demo failed: " + failure);
    }
  }
}
