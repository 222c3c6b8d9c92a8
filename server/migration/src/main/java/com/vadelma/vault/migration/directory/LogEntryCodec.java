package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.migration.directory.Command.AbortStore;
import com.vadelma.vault.migration.directory.Command.AddSlot;
import com.vadelma.vault.migration.directory.Command.AdvanceExtent;
import com.vadelma.vault.migration.directory.Command.ConfirmBackup;
import com.vadelma.vault.migration.directory.Command.Delete;
import com.vadelma.vault.migration.directory.Command.DropPads;
import com.vadelma.vault.migration.directory.Command.OpenExtent;
import com.vadelma.vault.migration.directory.Command.QuarantinePage;
import com.vadelma.vault.migration.directory.Command.Relocate;
import com.vadelma.vault.migration.directory.Command.RetirePage;
import com.vadelma.vault.migration.directory.Command.SetReplicas;
import com.vadelma.vault.migration.directory.Command.StageFragment;
import com.vadelma.vault.migration.directory.Command.Store;
import com.vadelma.vault.migration.directory.Command.UnwrittenStore;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serializes log entries. The backup writes each byte 12 times, so numbers are varints, and slots
 * and versions are differences from the previous slot or version in the log entry; see {@link
 * DeltaCoder}. Tags, keys and the epoch are big-endian. A command's fields follow its type in
 * declaration order, except that an extent's format comes first. An array starts with its length.
 * Share slots are distances from the page's slot.
 *
 * <p>{@link Command.AddCopyDigest} has the type of {@link Command.AddBatch}, a slot count raised by
 * {@link Slots#MAX_EXTENT_SLOTS}, and the provider after the digest. Releases before 0.4.0 decode
 * that as a batch that fits no extent, and reject it. {@link Command.MarkUncountedPages} is
 * likewise an {@link Command.AddLogPages} with a raised count.
 *
 * <pre>
 * log entry:  format version (1) | term | epoch (8) | sequence | elapsed ms | [type (1) | fields]...
 * conditions: presence flags (1) | If-Match versions | If-None-Match versions | idempotency key (20)
 * </pre>
 */
public final class LogEntryCodec {
  private static final byte FORMAT_VERSION = 2;
  private static final int MAX_COMMAND_BYTES = 8192;
  private static final int MAX_VARINT_BYTES = 10;

  /**
   * An upper bound of a command's size without the elements of its lists. A store is the longest.
   */
  private static final int MAX_FIXED_COMMAND_BYTES = 72;

  private static final Extent.State[] STATES = Extent.State.values();

  private static final byte OPEN_FIRST_FORMAT_EXTENT = 1;
  private static final byte ADVANCE_EXTENT = 2;
  private static final byte SET_REPLICAS = 3;
  private static final byte DROP_PADS = 4;
  private static final byte ADD_PADS = 5;
  private static final byte ADD_PAGE_SLOT = 6;
  private static final byte RETIRE_PAGE = 7;
  private static final byte QUARANTINE_PAGE = 8;
  private static final byte STAGE_FRAGMENT = 9;
  private static final byte ABORT_STORE = 10;
  private static final byte RELOCATE = 11;
  private static final byte STORE = 12;
  private static final byte DELETE = 13;
  private static final byte CONFIRM_BACKUP = 14;
  private static final byte UNWRITTEN_STORE = 15;
  private static final byte ADD_PAGE = 16;
  private static final byte OPEN_EXTENT = 17;
  private static final byte ADD_LOG_PADS = 18;
  private static final byte ADD_LOG_PAGES = 19;
  private static final byte ADD_BATCH = 32;
  private static final byte ADVANCE_HANDOVER = 48;
  private static final byte ACTIVATE_SHARD = 49;
  private static final byte IMPORT_RESULT = 50;
  private static final byte IMPORT_PLACEHOLDER = 51;

  private static final int HAS_IF_MATCH = 1;
  private static final int HAS_IF_NONE_MATCH = 2;
  private static final int HAS_KEY = 4;

  private final ByteBuffer buffer;
  private final DeltaCoder slots = new DeltaCoder();
  private final DeltaCoder newVersions = new DeltaCoder();
  private final DeltaCoder oldVersions = new DeltaCoder();

  private LogEntryCodec(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public static byte[] encodeLogEntry(LogEntry logEntry) {
    return new LogEntryCodec(ByteBuffer.allocate(MAX_COMMAND_BYTES)).writeLogEntry(logEntry);
  }

  public static LogEntry decodeLogEntry(byte[] bytes) {
    return new LogEntryCodec(ByteBuffer.wrap(bytes)).readLogEntry();
  }

  /** Returns an upper bound of the bytes that {@code command} adds to any log entry. */
  public static int computeMaxBytes(Command command) {
    int elementCount =
        switch (command) {
          case OpenExtent open ->
              open.wrappedSeed().length
                  + Arrays.stream(open.replicas()).mapToInt(ids -> ids.length).sum();
          case SetReplicas set -> set.replicas().length;
          case Command.AddBatch batch -> Math.ceilDiv(batch.digests().length, MAX_VARINT_BYTES);
          case Command.AddCopyDigest add ->
              Math.ceilDiv(add.batch().digests().length, MAX_VARINT_BYTES);
          case Store store -> store.precondition().countVersions();
          case UnwrittenStore store -> store.precondition().countVersions();
          case Delete delete -> delete.precondition().countVersions();
          case AdvanceExtent _,
              DropPads _,
              AddSlot _,
              Command.AddPage _,
              Command.AddLogPads _,
              Command.AddLogPages _,
              Command.MarkUncountedPages _,
              RetirePage _,
              QuarantinePage _,
              StageFragment _,
              AbortStore _,
              Relocate _,
              Command.SplitCommand _,
              ConfirmBackup _ ->
              0;
        };
    return MAX_FIXED_COMMAND_BYTES + MAX_VARINT_BYTES * elementCount;
  }

  private byte[] writeLogEntry(LogEntry logEntry) {
    var output = new FastByteArrayOutputStream(64 + 24 * logEntry.commands().size());
    writeByte(FORMAT_VERSION).writeNumber(logEntry.term());
    buffer.putLong(logEntry.epoch());
    writeNumber(logEntry.sequence()).writeNumber(logEntry.elapsedMillis());
    output.write(buffer.array(), buffer.arrayOffset(), buffer.position());
    for (Command command : logEntry.commands()) {
      buffer.clear();
      writeCommand(command);
      output.write(buffer.array(), buffer.arrayOffset(), buffer.position());
    }
    return Arrays.copyOf(output.array, output.length);
  }

  private LogEntry readLogEntry() {
    byte formatVersion = buffer.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "log entry format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    var commands = new ArrayList<Command>();
    var logEntry = new LogEntry(readNumber(), buffer.getLong(), readNumber(), readInt(), commands);
    while (buffer.hasRemaining()) {
      commands.add(readCommand());
    }
    return logEntry;
  }

  private void writeCommand(Command command) {
    switch (command) {
      case OpenExtent open -> writeOpenExtent(open);
      case AdvanceExtent(long number, Extent.State state) ->
          writeByte(ADVANCE_EXTENT).writeNumber(number).writeNumber(state.ordinal());
      case SetReplicas(long number, int provider, int[] replicas) ->
          writeByte(SET_REPLICAS).writeNumber(number).writeNumber(provider).writeInts(replicas);
      case DropPads(long number, int provider) ->
          writeByte(DROP_PADS).writeNumber(number).writeNumber(provider);
      case AddSlot(long slot, var shareSlots) ->
          writeByte(shareSlots == null ? ADD_PADS : ADD_PAGE_SLOT).writeSlot(slot, shareSlots);
      case Command.AddPage(long slot, long[] shareSlots) ->
          writeByte(ADD_PAGE).writeSlot(slot, shareSlots);
      case Command.AddLogPads(long number) -> writeByte(ADD_LOG_PADS).writeNumber(number);
      case Command.AddLogPages(long firstSlot, int pageCount) ->
          writeByte(ADD_LOG_PAGES).writeDelta(slots, firstSlot).writeNumber(pageCount);
      case Command.AddBatch(long firstSlot, int slotCount, byte[] digests) ->
          writeByte(ADD_BATCH)
              .writeDelta(slots, firstSlot)
              .writeNumber(slotCount)
              .writeBytes(digests);
      case Command.AddCopyDigest add -> writeCopyDigest(add);
      case Command.MarkUncountedPages(Command.AddLogPages(long firstSlot, int pageCount)) ->
          writeCommand(new Command.AddLogPages(firstSlot, Slots.MAX_EXTENT_SLOTS + pageCount));
      case RetirePage(long slot) -> writeByte(RETIRE_PAGE).writeDelta(slots, slot);
      case QuarantinePage(long slot) -> writeByte(QUARANTINE_PAGE).writeDelta(slots, slot);
      case StageFragment(RecordTag tag, long version, int index, long slot) ->
          writeByte(STAGE_FRAGMENT)
              .writeTag(tag)
              .writeDelta(newVersions, version)
              .writeNumber(index)
              .writeDelta(slots, slot);
      case AbortStore(long version) -> writeByte(ABORT_STORE).writeDelta(newVersions, version);
      case Relocate(RecordTag tag, long version, int index, long slot) ->
          writeByte(RELOCATE)
              .writeTag(tag)
              .writeDelta(oldVersions, version)
              .writeNumber(index)
              .writeDelta(slots, slot);
      case ConfirmBackup(long position, int keyGeneration) ->
          writeByte(CONFIRM_BACKUP).writeNumber(position).writeNumber(keyGeneration);
      case Store(RecordTag tag, RecordLocation location, var precondition, var key) -> {
        writeByte(STORE).writeTag(tag).writeDelta(newVersions, location.version());
        writeNumber(location.size()).writeNumber(location.overheadWords());
        writeDelta(slots, location.address()).writeConditions(precondition, key);
      }
      case UnwrittenStore(RecordTag tag, long version, var precondition, var key) ->
          writeByte(UNWRITTEN_STORE)
              .writeTag(tag)
              .writeDelta(newVersions, version)
              .writeConditions(precondition, key);
      case Delete(RecordTag tag, var precondition, var key) ->
          writeByte(DELETE).writeTag(tag).writeConditions(precondition, key);
      case Command.SplitCommand split -> writeSplitCommand(split);
    }
  }

  private void writeSplitCommand(Command.SplitCommand command) {
    switch (command) {
      case Command.AdvanceHandover(Handover(int child, HashClass hashClass), var state) -> {
        writeByte(ADVANCE_HANDOVER).writeNumber(child).writeNumber(hashClass.residue());
        writeNumber(hashClass.modulus()).writeNumber(state.ordinal());
      }
      case Command.ActivateShard _ -> writeByte(ACTIVATE_SHARD);
      case Command.ImportPlaceholder(RecordTag tag, long version, int size) ->
          writeByte(IMPORT_PLACEHOLDER)
              .writeTag(tag)
              .writeDelta(oldVersions, version)
              .writeNumber(size);
      case Command.ImportResult(IdempotencyKey key, Result.Status status, long version) -> {
        writeByte(IMPORT_RESULT).writeKey(key);
        writeNumber(status.ordinal()).writeDelta(oldVersions, version);
      }
    }
  }

  private Command readCommand() {
    byte type = buffer.get();
    return switch (type) {
      case OPEN_FIRST_FORMAT_EXTENT -> readOpenExtent(ExtentFormat.FIRST);
      case OPEN_EXTENT -> readOpenExtent(ExtentFormat.readFrom(buffer));
      case ADD_LOG_PADS -> new Command.AddLogPads(readNumber());
      case ADD_LOG_PAGES -> readLogPages();
      case ADVANCE_EXTENT -> new AdvanceExtent(readNumber(), STATES[readInt()]);
      case SET_REPLICAS -> new SetReplicas(readNumber(), readInt(), readInts());
      case DROP_PADS -> new DropPads(readNumber(), readInt());
      case ADD_PADS -> new AddSlot(readDelta(slots), null);
      case ADD_PAGE_SLOT -> readPage(AddSlot::new);
      case ADD_PAGE -> readPage(Command.AddPage::new);
      case ADD_BATCH -> readBatch();
      case RETIRE_PAGE -> new RetirePage(readDelta(slots));
      case QUARANTINE_PAGE -> new QuarantinePage(readDelta(slots));
      case STAGE_FRAGMENT ->
          new StageFragment(readTag(), readDelta(newVersions), readInt(), readDelta(slots));
      case ABORT_STORE -> new AbortStore(readDelta(newVersions));
      case RELOCATE -> new Relocate(readTag(), readDelta(oldVersions), readInt(), readDelta(slots));
      case CONFIRM_BACKUP -> new ConfirmBackup(readNumber(), readInt());
      case STORE -> {
        RecordTag tag = readTag();
        var location =
            new RecordLocation(readDelta(newVersions), readInt(), readInt(), readDelta(slots));
        yield readConditions((precondition, key) -> new Store(tag, location, precondition, key));
      }
      case UNWRITTEN_STORE -> {
        RecordTag tag = readTag();
        long version = readDelta(newVersions);
        yield readConditions(
            (precondition, key) -> new UnwrittenStore(tag, version, precondition, key));
      }
      case DELETE -> {
        RecordTag tag = readTag();
        yield readConditions((precondition, key) -> new Delete(tag, precondition, key));
      }
      default -> readSplitCommand(type);
    };
  }

  private Command readSplitCommand(byte type) {
    return switch (type) {
      case ADVANCE_HANDOVER ->
          new Command.AdvanceHandover(
              new Handover(readInt(), new HashClass(readInt(), readInt())),
              Handover.State.values()[readInt()]);
      case ACTIVATE_SHARD -> new Command.ActivateShard();
      case IMPORT_PLACEHOLDER ->
          new Command.ImportPlaceholder(readTag(), readDelta(oldVersions), readInt());
      case IMPORT_RESULT ->
          new Command.ImportResult(
              readKey(), Result.Status.values()[readInt()], readDelta(oldVersions));
      default -> throw new IllegalArgumentException("command type " + type + " is unknown");
    };
  }

  private void writeCopyDigest(Command.AddCopyDigest add) {
    Command.AddBatch batch = add.batch();
    byte[] bytes = Arrays.copyOf(batch.digests(), batch.digests().length + 1);
    bytes[bytes.length - 1] = (byte) add.provider();
    writeCommand(
        new Command.AddBatch(batch.firstSlot(), Slots.MAX_EXTENT_SLOTS + batch.slotCount(), bytes));
  }

  private Command readLogPages() {
    long firstSlot = readDelta(slots);
    int pageCount = readInt();
    return pageCount <= Slots.MAX_EXTENT_SLOTS
        ? new Command.AddLogPages(firstSlot, pageCount)
        : new Command.MarkUncountedPages(
            new Command.AddLogPages(firstSlot, pageCount - Slots.MAX_EXTENT_SLOTS));
  }

  private Command readBatch() {
    long firstSlot = readDelta(slots);
    int slotCount = readInt();
    byte[] bytes = readBytes();
    return slotCount <= Slots.MAX_EXTENT_SLOTS
        ? new Command.AddBatch(firstSlot, slotCount, bytes)
        : new Command.AddCopyDigest(
            bytes[bytes.length - 1],
            new Command.AddBatch(
                firstSlot,
                slotCount - Slots.MAX_EXTENT_SLOTS,
                Arrays.copyOf(bytes, bytes.length - 1)));
  }

  private void writeOpenExtent(OpenExtent open) {
    writeByte(OPEN_EXTENT);
    buffer.put(open.format().toBytes());
    writeNumber(open.number()).writeNumber(open.keyGeneration());
    writeNumber(open.capacity()).writeBytes(open.wrappedSeed());
    Arrays.stream(open.replicas()).forEach(this::writeInts);
  }

  private OpenExtent readOpenExtent(ExtentFormat format) {
    long number = readNumber();
    int keyGeneration = readInt();
    int capacity = readInt();
    byte[] wrappedSeed = readBytes();
    int[][] replicas = new int[Slots.SHARE_COUNT][];
    Arrays.setAll(replicas, _ -> readInts());
    return new OpenExtent(number, keyGeneration, capacity, wrappedSeed, replicas, format);
  }

  private void writeSlot(long slot, long @Nullable [] shareSlots) {
    writeDelta(slots, slot);
    if (shareSlots != null) {
      for (long shareSlot : shareSlots) {
        writeNumber(slot - shareSlot);
      }
    }
  }

  private Command readPage(BiFunction<Long, long[], Command> createCommand) {
    long slot = readDelta(slots);
    long[] shareSlots = new long[Slots.SHARE_COUNT];
    Arrays.setAll(shareSlots, _ -> slot - readNumber());
    return createCommand.apply(slot, shareSlots);
  }

  private void writeConditions(Precondition precondition, @Nullable IdempotencyKey key) {
    writeByte(
        (precondition.ifMatch() == null ? 0 : HAS_IF_MATCH)
            | (precondition.ifNoneMatch() == null ? 0 : HAS_IF_NONE_MATCH)
            | (key == null ? 0 : HAS_KEY));
    writeVersions(precondition.ifMatch());
    writeVersions(precondition.ifNoneMatch());
    if (key != null) {
      writeKey(key);
    }
  }

  private Command readConditions(
      BiFunction<Precondition, @Nullable IdempotencyKey, Command> createCommand) {
    byte flags = buffer.get();
    return createCommand.apply(
        new Precondition(
            (flags & HAS_IF_MATCH) == 0 ? null : readVersions(),
            (flags & HAS_IF_NONE_MATCH) == 0 ? null : readVersions()),
        (flags & HAS_KEY) == 0 ? null : readKey());
  }

  private void writeKey(IdempotencyKey key) {
    buffer.putLong(key.high()).putInt(key.low()).putLong(key.fingerprint());
  }

  private IdempotencyKey readKey() {
    return new IdempotencyKey(buffer.getLong(), buffer.getInt(), buffer.getLong());
  }

  private void writeVersions(long @Nullable [] versions) {
    if (versions != null) {
      writeNumber(versions.length);
      Arrays.stream(versions).forEach(version -> writeDelta(oldVersions, version));
    }
  }

  private long[] readVersions() {
    long[] versions = new long[readInt()];
    Arrays.setAll(versions, _ -> readDelta(oldVersions));
    return versions;
  }

  private void writeBytes(byte[] bytes) {
    writeNumber(bytes.length);
    buffer.put(bytes);
  }

  private byte[] readBytes() {
    byte[] bytes = new byte[readInt()];
    buffer.get(bytes);
    return bytes;
  }

  private void writeInts(int[] values) {
    writeNumber(values.length);
    Arrays.stream(values).forEach(this::writeNumber);
  }

  private int[] readInts() {
    int[] values = new int[readInt()];
    Arrays.setAll(values, _ -> readInt());
    return values;
  }

  private LogEntryCodec writeTag(RecordTag tag) {
    buffer.putLong(tag.high()).putInt(tag.low());
    return this;
  }

  private RecordTag readTag() {
    return new RecordTag(buffer.getLong(), buffer.getInt());
  }

  private LogEntryCodec writeDelta(DeltaCoder coder, long value) {
    coder.writeValue(buffer, value);
    return this;
  }

  private long readDelta(DeltaCoder coder) {
    return coder.readValue(buffer);
  }

  private LogEntryCodec writeByte(int value) {
    buffer.put((byte) value);
    return this;
  }

  private LogEntryCodec writeNumber(long value) {
    DeltaCoder.writeVarint(buffer, value);
    return this;
  }

  private long readNumber() {
    return DeltaCoder.readVarint(buffer);
  }

  private int readInt() {
    return Math.toIntExact(readNumber());
  }
}
