package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardObserver.BackgroundRequest;
import com.vadelma.vault.verification.instrumentation.TruthEvent.EventType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Writes one gateway's {@link TruthEvent}s to a new file. The file is flushed before each request
 * leaves, so it covers everything that a provider saw even if the gateway is killed. Thread-safe.
 */
public final class GroundTruthWriter implements ShardObserver, Closeable {
  private final LongSupplier clockMicros;
  private final DataOutputStream output;

  public GroundTruthWriter(Path directory, LongSupplier clockMicros) throws IOException {
    this.clockMicros = clockMicros;
    Path file = Files.createTempFile(Files.createDirectories(directory), "gateway-", ".truth");
    output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
    output.writeInt(TruthEvent.FORMAT_VERSION);
    output.flush();
  }

  /** Returns a transport that records in which round each put and get leaves. */
  public StorageTransport observeRequests(StorageTransport transport) {
    return (node, request, timeoutNanos, callback) -> {
      if (request instanceof Request.Put put) {
        recordPut(node, put);
      } else if (request instanceof Request.Get get) {
        recordRequest(EventType.GET_SENT, get.labels(), clockMicros.getAsLong());
      }
      transport.send(
          node,
          request,
          timeoutNanos,
          response -> {
            if (request instanceof Request.Get get && !(response instanceof Response.Shares)) {
              writeEvent(EventType.GET_FAILED, TruthEvent.truncateLabels(get.labels()));
            }
            callback.accept(response);
          });
    };
  }

  @Override
  public void onLeaderStarted(int shard) {
    if (shard != 0) {
      throw new IllegalStateException("ground truth needs one shard, but shard " + shard + " runs");
    }
    writeEvent(EventType.LEADER_STARTED, clockMicros.getAsLong());
  }

  @Override
  public void onRoundStarted(int shard, long round) {
    writeEvent(EventType.ROUND_STARTED, clockMicros.getAsLong());
  }

  @Override
  public void onBackgroundRequestStarted(int shard, BackgroundRequest kind) {
    switch (kind) {
      case SWEEP -> writeEvent(EventType.SWEEP_STARTED);
      case REREAD -> writeEvent(EventType.REREAD_STARTED);
      case FLUSH -> {}
    }
  }

  @Override
  public void onPageWritten(int shard, PagePlacement page, List<EntryTruth> entries) {
    var values = LongArrayList.of(page.slot(), page.isLogPage() ? 1 : 0);
    values.addElements(values.size(), TruthEvent.truncateLabels(page.labels()));
    for (EntryTruth entry : entries) {
      values.add(entry.tag().high());
      values.add(entry.version());
      values.add(entry.fragmentIndex());
      values.add(entry.fragmentCount());
      values.add(entry.relocated() ? 1 : 0);
    }
    writeEvent(EventType.PAGE_WRITTEN, values.toLongArray());
  }

  @Override
  public void onBackupPageWritten(int shard, List<Label> labels) {
    writeEvent(EventType.BACKUP_PAGE_WRITTEN, TruthEvent.truncateLabels(labels));
  }

  @Override
  public void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {
    var values = LongArrayList.of(slot, swept ? 1 : 0);
    requestedTags.forEach(tag -> values.add(tag.high()));
    writeEvent(EventType.PAGE_READ, values.toLongArray());
  }

  @Override
  public void onPageReadFailed(int shard, long slot) {
    writeEvent(EventType.PAGE_READ_FAILED, slot);
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  @SuppressWarnings("EnumOrdinal") // One build writes and reads the file.
  private void recordPut(StorageMember node, Request.Put put) {
    recordRequest(
        EventType.PUT_SENT,
        put.labels(),
        clockMicros.getAsLong(),
        put.extent().high(),
        node.id(),
        put.stream().ordinal());
  }

  private void recordRequest(EventType type, List<Label> labels, long... header) {
    var values = new LongArrayList(header);
    values.addElements(values.size(), TruthEvent.truncateLabels(labels));
    writeEvent(type, values.toLongArray());
  }

  private synchronized void writeEvent(EventType type, long... values) {
    try {
      new TruthEvent(type, values).writeEvent(output);
      if (type == EventType.PUT_SENT || type == EventType.GET_SENT) {
        output.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the ground truth", e);
    }
  }
}
