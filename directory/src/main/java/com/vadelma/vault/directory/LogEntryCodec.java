package com.vadelma.vault.directory;

import com.vadelma.vault.directory.Command.AbortStore;
import com.vadelma.vault.directory.Command.AddSlot;
import com.vadelma.vault.directory.Command.AdvanceExtent;
import com.vadelma.vault.directory.Command.Delete;
import com.vadelma.vault.directory.Command.DropPads;
import com.vadelma.vault.directory.Command.OpenExtent;
import com.vadelma.vault.directory.Command.QuarantinePage;
import com.vadelma.vault.directory.Command.Relocate;
import com.vadelma.vault.directory.Command.RetirePage;
import com.vadelma.vault.directory.Command.SetReplicas;
import com.vadelma.vault.directory.Command.StageFragment;
import com.vadelma.vault.directory.Command.Store;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Serializes log entries, big-endian. A command's fields follow its type in declaration order. An
 * array has a one-byte length, 255 for null. Share slots are 4-byte distances from the page's slot.
 *
 * <pre>
 * format version (1) | term (8) | epoch (8) | sequence (8) | elapsed ms (4) | [type (1) | fields]...
 * </pre>
 */
public final class LogEntryCodec {
  private static final byte FORMAT_VERSION = 1;
  private static final int NULL_LENGTH = 255;
  private static final int MAX_COMMAND_BYTES = 8192;
  private static final Extent.State[] STATES = Extent.State.values();

  private static final byte OPEN_EXTENT = 1;
  private static final byte ADVANCE_EXTENT = 2;
  private static final byte SET_REPLICAS = 3;
  private static final byte DROP_PADS = 4;
  private static final byte ADD_PADS = 5;
  private static final byte ADD_PAGE = 6;
  private static final byte RETIRE_PAGE = 7;
  private static final byte QUARANTINE_PAGE = 8;
  private static final byte STAGE_FRAGMENT = 9;
  private static final byte ABORT_STORE = 10;
  private static final byte RELOCATE = 11;
  private static final byte STORE = 12;
  private static final byte DELETE = 13;
  private static final byte CONFIRM_BACKUP = 14;
  private static final byte UNWRITTEN_STORE = 15;

  private LogEntryCodec() {}

  public static byte[] encodeEntry(LogEntry entry) {
    var output = new FastByteArrayOutputStream(64 + 48 * entry.commands().size());
    var buffer = ByteBuffer.allocate(MAX_COMMAND_BYTES);
    buffer.put(FORMAT_VERSION).putLong(entry.term()).putLong(entry.epoch());
    buffer.putLong(entry.sequence()).putInt(entry.elapsedMillis());
    output.write(buffer.array(), 0, buffer.position());
    for (Command command : entry.commands()) {
      writeCommand(buffer.clear(), command);
      output.write(buffer.array(), 0, buffer.position());
    }
    return Arrays.copyOf(output.array, output.length);
  }

  public static LogEntry decodeEntry(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    byte formatVersion = input.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "log entry format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    var commands = new ArrayList<Command>();
    var entry =
        new LogEntry(input.getLong(), input.getLong(), input.getLong(), input.getInt(), commands);
    while (input.hasRemaining()) {
      commands.add(readCommand(input));
    }
    return entry;
  }

  private static void writeCommand(ByteBuffer output, Command command) {
    switch (command) {
      case OpenExtent open -> {
        output.put(OPEN_EXTENT).putLong(open.number()).putInt(open.keyGeneration());
        output
            .putInt(open.capacity())
            .put((byte) open.wrappedSeed().length)
            .put(open.wrappedSeed());
        for (int[] replicas : open.replicas()) {
          writeInts(output, replicas);
        }
      }
      case AdvanceExtent(long number, Extent.State state) ->
          output.put(ADVANCE_EXTENT).putLong(number).put((byte) state.ordinal());
      case SetReplicas(long number, int provider, int[] replicas) ->
          writeInts(output.put(SET_REPLICAS).putLong(number).put((byte) provider), replicas);
      case DropPads(long number, int provider) ->
          output.put(DROP_PADS).putLong(number).put((byte) provider);
      case AddSlot add -> writeAddSlot(output, add);
      case RetirePage(long slot) -> output.put(RETIRE_PAGE).putLong(slot);
      case QuarantinePage(long slot) -> output.put(QUARANTINE_PAGE).putLong(slot);
      case StageFragment(RecordTag tag, long version, int index, long slot) ->
          writeTag(output.put(STAGE_FRAGMENT), tag).putLong(version).putInt(index).putLong(slot);
      case AbortStore(long version) -> output.put(ABORT_STORE).putLong(version);
      case Relocate(RecordTag tag, long version, int index, long slot) ->
          writeTag(output.put(RELOCATE), tag).putLong(version).putInt(index).putLong(slot);
      case Command.ConfirmBackup(long position, int keyGeneration) ->
          output.put(CONFIRM_BACKUP).putLong(position).putInt(keyGeneration);
      case Store store -> {
        RecordLocation location = store.location();
        writeTag(output.put(STORE), store.tag())
            .putLong(location.version())
            .putInt(location.size());
        output.put((byte) location.idWords()).putLong(location.address());
        writeConditions(output, store.precondition(), store.key());
      }
      case Command.UnwrittenStore store ->
          writeConditions(
              writeTag(output.put(UNWRITTEN_STORE), store.tag()).putLong(store.version()),
              store.precondition(),
              store.key());
      case Delete delete ->
          writeConditions(
              writeTag(output.put(DELETE), delete.tag()), delete.precondition(), delete.key());
    }
  }

  private static Command readCommand(ByteBuffer input) {
    byte type = input.get();
    return switch (type) {
      case OPEN_EXTENT -> readOpenExtent(input);
      case ADVANCE_EXTENT -> new AdvanceExtent(input.getLong(), STATES[input.get()]);
      case SET_REPLICAS -> new SetReplicas(input.getLong(), input.get(), readInts(input));
      case DROP_PADS -> new DropPads(input.getLong(), input.get());
      case ADD_PADS -> new AddSlot(input.getLong(), null);
      case ADD_PAGE -> readAddPage(input);
      case RETIRE_PAGE -> new RetirePage(input.getLong());
      case QUARANTINE_PAGE -> new QuarantinePage(input.getLong());
      case STAGE_FRAGMENT ->
          new StageFragment(readTag(input), input.getLong(), input.getInt(), input.getLong());
      case ABORT_STORE -> new AbortStore(input.getLong());
      case RELOCATE ->
          new Relocate(readTag(input), input.getLong(), input.getInt(), input.getLong());
      case STORE ->
          new Store(
              readTag(input),
              new RecordLocation(input.getLong(), input.getInt(), input.get(), input.getLong()),
              readPrecondition(input),
              readKey(input));
      case UNWRITTEN_STORE ->
          new Command.UnwrittenStore(
              readTag(input), input.getLong(), readPrecondition(input), readKey(input));
      case CONFIRM_BACKUP -> new Command.ConfirmBackup(input.getLong(), input.getInt());
      case DELETE -> new Delete(readTag(input), readPrecondition(input), readKey(input));
      default -> throw new IllegalArgumentException("command type " + type + " is unknown");
    };
  }

  private static OpenExtent readOpenExtent(ByteBuffer input) {
    long number = input.getLong();
    int keyGeneration = input.getInt();
    int capacity = input.getInt();
    byte[] wrappedSeed = new byte[input.get()];
    input.get(wrappedSeed);
    int[][] replicas = new int[Slots.SHARE_COUNT][];
    Arrays.setAll(replicas, _ -> readInts(input));
    return new OpenExtent(number, keyGeneration, capacity, wrappedSeed, replicas);
  }

  private static void writeAddSlot(ByteBuffer output, AddSlot add) {
    long[] shareSlots = add.shareSlots();
    output.put(shareSlots == null ? ADD_PADS : ADD_PAGE).putLong(add.slot());
    if (shareSlots != null) {
      for (long shareSlot : shareSlots) {
        output.putInt(Math.toIntExact(add.slot() - shareSlot));
      }
    }
  }

  private static AddSlot readAddPage(ByteBuffer input) {
    long slot = input.getLong();
    long[] shareSlots = new long[Slots.SHARE_COUNT];
    Arrays.setAll(shareSlots, _ -> slot - input.getInt());
    return new AddSlot(slot, shareSlots);
  }

  private static ByteBuffer writeTag(ByteBuffer output, RecordTag tag) {
    return output.putLong(tag.high()).putInt(tag.low());
  }

  private static RecordTag readTag(ByteBuffer input) {
    return new RecordTag(input.getLong(), input.getInt());
  }

  private static void writeConditions(
      ByteBuffer output, Precondition precondition, @Nullable IdempotencyKey key) {
    writeVersions(output, precondition.ifMatch());
    writeVersions(output, precondition.ifNoneMatch());
    output.put((byte) (key == null ? 0 : 1));
    if (key != null) {
      output.putLong(key.high()).putInt(key.low()).putLong(key.fingerprint());
    }
  }

  private static Precondition readPrecondition(ByteBuffer input) {
    return new Precondition(readVersions(input), readVersions(input));
  }

  private static @Nullable IdempotencyKey readKey(ByteBuffer input) {
    return input.get() == 0
        ? null
        : new IdempotencyKey(input.getLong(), input.getInt(), input.getLong());
  }

  private static void writeVersions(ByteBuffer output, long @Nullable [] versions) {
    output.put((byte) (versions == null ? NULL_LENGTH : versions.length));
    if (versions != null) {
      Arrays.stream(versions).forEach(output::putLong);
    }
  }

  private static long @Nullable [] readVersions(ByteBuffer input) {
    int length = Byte.toUnsignedInt(input.get());
    if (length == NULL_LENGTH) {
      return null;
    }
    long[] versions = new long[length];
    Arrays.setAll(versions, _ -> input.getLong());
    return versions;
  }

  private static void writeInts(ByteBuffer output, int[] values) {
    output.put((byte) values.length);
    Arrays.stream(values).forEach(output::putInt);
  }

  private static int[] readInts(ByteBuffer input) {
    int[] values = new int[input.get()];
    Arrays.setAll(values, _ -> input.getInt());
    return values;
  }
}
