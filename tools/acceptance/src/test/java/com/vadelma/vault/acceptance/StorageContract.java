package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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

    checkItems(client, name, 40, 16 * 1024);
    checkItems(client, name, 40, 16 * 48);
    checkItems(client, name, 1, WireFormat.MAX_SHARE_BYTES);
  }

  /** Stores items from a buffer, and reads them whole and by slot. */
  private static void checkItems(StorageClient client, String name, int itemCount, int itemBytes) {
    var random = new Random(itemBytes);
    var items = new LinkedHashMap<Label, byte[]>();
    ByteBuf buffer = Unpooled.directBuffer();
    while (items.size() < itemCount) {
      byte[] item = new byte[itemBytes];
      random.nextBytes(item);
      items.put(new Label(random.nextLong(), random.nextLong()), item);
      buffer.writeBytes(item);
    }
    var labels = new ArrayList<>(items.keySet());
    var put = new BufferPut(1, new Label(5, 6), List.copyOf(labels), buffer, Stream.PADS);
    var putResponse = new CompletableFuture<Response>();
    client
        .getTransport()
        .sendPut(client.getMember(name), put, TimeUnit.MINUTES.toNanos(1), putResponse::complete);
    buffer.release();
    assertThat(putResponse.join()).isInstanceOf(Response.Done.class);
    assertThat(buffer.refCnt()).isZero();

    assertThat(((Response.Shares) client.call(name, new Request.Get(labels))).shares())
        .containsExactlyElementsOf(items.values());
    labels.add(new Label(1, 2));
    for (int slotBytes : List.of(48, 100, 1024)) {
      for (int mask : List.of(1, 0x40, 0x80, 0x8000, 0x1b35, 0xffff)) {
        Request.GetSlots get = StorageClient.createSlotsGet(labels, mask, slotBytes);
        var reply = (Response.Slots) client.call(name, get);
        assertThat(reply).isEqualTo(Response.Slots.selectSlots(reply.state(), get, items::get));
      }
    }
    client.call(name, new Request.Delete(List.of(put.extent())));
  }

  static List<Response.ExtentSummary> listExtents(StorageClient client, String name, long owner) {
    return ((Response.Extents) client.call(name, new Request.ListExtents(owner))).extents();
  }
}
