package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** The behaviour that a shard expects of every kind of storage member. */
final class StorageContract {
  private StorageContract() {}

  static void checkMember(StorageClient client, String name) {
    Request.Put put = StorageClient.createPut(new Random(1), 300);
    byte[] zeros = new byte[put.shares().length];
    assertThat(client.call(name, put)).isInstanceOf(Response.Done.class);
    assertThat(client.call(name, new Request.Put(put.owner(), put.extent(), put.labels(), zeros)))
        .isInstanceOf(Response.Done.class);

    var get = new Request.Get(List.of(put.labels().get(1), new Label(1, 2), put.labels().get(0)));
    int size = StorageClient.SHARE_BYTES;
    assertThat(((Response.Shares) client.call(name, get)).shares())
        .containsExactly(
            Arrays.copyOfRange(put.shares(), size, 2 * size),
            null,
            Arrays.copyOf(put.shares(), size));
    assertThat(((Response.Labels) client.call(name, new Request.ListLabels(put.extent()))).labels())
        .containsExactlyInAnyOrderElementsOf(put.labels());
    assertThat(listExtents(client, name, put.owner()))
        .singleElement()
        .returns(put.extent(), Response.ExtentSummary::extent)
        .returns(300, Response.ExtentSummary::shareCount);
    assertThat(listExtents(client, name, put.owner() + 1)).isEmpty();

    assertThat(client.call(name, new Request.Delete(List.of(put.extent(), new Label(3, 4)))))
        .isInstanceOf(Response.Done.class);
    assertThat(listExtents(client, name, put.owner())).isEmpty();
    assertThat(((Response.Shares) client.call(name, get)).shares()).containsOnlyNulls();
  }

  static List<Response.ExtentSummary> listExtents(StorageClient client, String name, long owner) {
    return ((Response.Extents) client.call(name, new Request.ListExtents(owner))).extents();
  }
}
