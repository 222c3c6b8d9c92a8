package com.vadelma.vault.directory.codec;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.records.SavedResult;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Serializes log entries. A command's fields follow its type in declaration order, and a list
 * starts with its length. Providers see the size of the backup, so a round has four bytes for each
 * reading step, whether or not it names a block.
 *
 * <pre>
 * format version (1) | term | epoch (8) | sequence | elapsed ms | [type (1) | fields]...
 * </pre>
 */
public final class LogEntryCodec {
  /** Differs from the versions of the paged engine's log entries, which are below 16. */
  private static final int FORMAT_VERSION = 17;

  /** A bound on an entry's header, and on a command without its lists, seeds and conditions. */
  private static final int MAX_FIXED_BYTES = 48;

  private static final int MAX_INT_BYTES = 5;
  private static final int MAX_NAME_BYTES = 23;

  private static final int CREATE = 1;
  private static final int OPEN_LOG = 2;
  private static final int CLOSE_LOG = 3;
  private static final int APPEND_LOG = 4;
  private static final int ABORT_UPLOAD = 5;
  private static final int DELETE = 6;
  private static final int ROUND = 7;
  private static final int PLAN = 8;
  private static final int RETRY_JOB = 9;
  private static final int FINISH = 10;
  private static final int START_REFRESH = 11;
  private static final int CONFIRM_BACKUP = 12;
  private static final int SET_DAMAGE = 13;
  private static final int START_REPAIR = 14;
  private static final int ABANDON_DAMAGE = 15;
  private static final int COVER_BACKUP = 16;
  private static final int ADVANCE_HANDOVER = 32;
  private static final int ACTIVATE_SHARD = 33;
  private static final int IMPORT_RESULT = 34;
  private static final int IMPORT_PLACEHOLDER = 35;

  private LogEntryCodec() {}

  public static byte[] encodeLogEntry(LogEntry entry) {
    int maxBytes = MAX_FIXED_BYTES;
    for (Command command : entry.commands()) {
      maxBytes += computeMaxBytes(command);
    }
    var output = new FieldWriter(maxBytes);
    output.writeByte(FORMAT_VERSION);
    output.writeNumber(entry.term());
    output.writeFixedLong(entry.epoch());
    output.writeNumber(entry.sequence());
    output.writeNumber(entry.elapsedMillis());
    for (Command command : entry.commands()) {
      writeCommand(output, command);
    }
    return output.toBytes();
  }

  /**
   * Decodes what {@link #encodeLogEntry} returned.
   *
   * @throws IllegalArgumentException if {@code bytes} has another format, or ends within a command
   */
  public static LogEntry decodeLogEntry(byte[] bytes) {
    var input = new FieldReader(bytes);
    try {
      int formatVersion = input.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "log entry format version "
                + formatVersion
                + " is not the supported version "
                + FORMAT_VERSION
                + "; run the release and engine that wrote it");
      }
      var commands = new ArrayList<Command>();
      var entry =
          new LogEntry(
              input.readNumber(),
              input.readFixedLong(),
              input.readNumber(),
              input.readInt(),
              commands);
      while (input.hasRemaining()) {
        commands.add(readCommand(input));
      }
      return entry;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "the log entry of " + bytes.length + " bytes is truncated", e);
    }
  }

  /** Returns an upper bound of the bytes that {@code command} adds to any log entry. */
  public static int computeMaxBytes(Command command) {
    return MAX_FIXED_BYTES
        + switch (command) {
          case Command.Round round -> round.seed().length + Integer.BYTES * countBlockFields(round);
          case Command.AppendLog append -> {
            int byteCount = 0;
            for (LoggedWrite write : append.writes()) {
              byteCount += WriteCodec.computeMaxBytes(write);
            }
            yield byteCount;
          }
          case Command.Delete delete -> WriteCodec.computeMaxBytes(delete.precondition());
          case Command.Plan plan -> plan.seed().length + plan.padSeeds().length;
          case Command.OpenLog open -> computeMaxBytes(open.layouts());
          case Command.Finish finish ->
              MAX_NAME_BYTES * finish.names().size()
                  + computeMaxBytes(finish.layouts())
                  + DamageCodec.computeMaxBytes(finish.damage());
          case Command.SetDamage damage -> Integer.BYTES * damage.ranks().length;
          case Command.StartRepair repair -> Long.BYTES * repair.arrayCounters().length;
          case Command.ImportPlaceholder _ -> WriteCodec.INDEX_ENTRY_BYTES;
          case Command.Create _,
              Command.CloseLog _,
              Command.AbortUpload _,
              Command.RetryJob _,
              Command.AbandonDamage _,
              Command.StartRefresh _,
              Command.ConfirmBackup _,
              Command.CoverBackup _,
              Command.SplitCommand _ ->
              0;
        };
  }

  private static int computeMaxBytes(List<Layout> layouts) {
    return MAX_INT_BYTES * layouts.stream().mapToInt(layout -> 3 + layout.nodeIds().size()).sum();
  }

  private static int countBlockFields(Command.Round round) {
    return Math.max(
        round.blocks().length, Math.min(round.readingStepCount(), Command.Round.MAX_STEPS));
  }

  private static void writeCommand(FieldWriter output, Command command) {
    switch (command) {
      case Command.Round round -> writeRound(output, round);
      case Command.AppendLog append -> {
        output.writeByte(APPEND_LOG);
        output.writeName(append.extent());
        output.writeNumber(append.firstCell());
        output.writeNumber(append.cellCount());
        output.writeList(append.writes(), write -> WriteCodec.writeLoggedWrite(output, write));
      }
      case Command.Delete delete -> {
        output.writeByte(DELETE);
        WriteCodec.writeDelete(output, delete);
      }
      case Command.Plan plan -> {
        output.writeByte(PLAN);
        output.writeBytes(plan.seed());
        output.writeBytes(plan.padSeeds());
        output.writeNumber(plan.provider());
        output.writeDouble(plan.cacheFraction());
        output.writeNumber(plan.keyGeneration());
      }
      case Command.RetryJob retry -> {
        output.writeByte(RETRY_JOB);
        output.writeNumber(retry.jobId());
        output.writeNumber(retry.keyGeneration());
      }
      case Command.Finish finish -> {
        output.writeByte(FINISH);
        output.writeNumber(finish.jobId());
        output.writeList(finish.names(), output::writeName);
        output.writeList(finish.layouts(), output::writeLayout);
        output.writeFixedLong(finish.checksum());
        DamageCodec.writeJobDamage(output, finish.damage());
      }
      case Command.SetDamage damage -> {
        output.writeByte(SET_DAMAGE);
        DamageCodec.writeSetDamage(output, damage);
      }
      case Command.AbandonDamage _ -> output.writeByte(ABANDON_DAMAGE);
      case Command.CoverBackup _ -> output.writeByte(COVER_BACKUP);
      case Command.Create create -> {
        output.writeByte(CREATE);
        output.writeNumber(create.closingProvider());
        output.writeNumber(create.padBytes());
        output.writeDouble(create.dummyRatio());
        output.writeNumber(create.reservedBlockCount());
      }
      case Command.OpenLog open -> {
        output.writeByte(OPEN_LOG);
        output.writeNumber(open.keyGeneration());
        output.writeNumber(open.closingProvider());
        output.writeList(open.layouts(), output::writeLayout);
        output.writeNumber(open.cellCount());
      }
      case Command.CloseLog close -> {
        output.writeByte(CLOSE_LOG);
        output.writeName(close.extent());
      }
      case Command.AbortUpload abort -> {
        output.writeByte(ABORT_UPLOAD);
        output.writeVersion(abort.version());
      }
      case Command.StartRefresh _ -> output.writeByte(START_REFRESH);
      case Command.StartRepair repair -> {
        output.writeByte(START_REPAIR);
        output.writeLongs(repair.arrayCounters());
      }
      case Command.ConfirmBackup confirm -> {
        output.writeByte(CONFIRM_BACKUP);
        output.writeNumber(confirm.position());
        output.writeNumber(confirm.keyGeneration());
        output.writeNumber(confirm.fullBackupPosition());
      }
      case Command.SplitCommand split -> writeSplitCommand(output, split);
    }
  }

  private static void writeRound(FieldWriter output, Command.Round round) {
    output.writeByte(ROUND);
    output.writeBytes(round.seed());
    output.writeNumber(round.readingStepCount());
    output.writeNumber(round.stepCount());
    output.writeFixedInt(round.blocks().length);
    for (int block : round.blocks()) {
      output.writeFixedInt(block);
    }
    output.writeZeros(Integer.BYTES * (countBlockFields(round) - round.blocks().length));
  }

  private static Command.Round readRound(FieldReader input) {
    var round =
        new Command.Round(
            input.readBytes(),
            input.readInt(),
            input.readInt(),
            new int[input.checkCount(input.readFixedInt())]);
    Arrays.setAll(round.blocks(), _ -> input.readFixedInt());
    input.skipBytes(Integer.BYTES * (countBlockFields(round) - round.blocks().length));
    return round;
  }

  private static void writeSplitCommand(FieldWriter output, Command.SplitCommand command) {
    switch (command) {
      case Command.AdvanceHandover(Handover handover, Handover.State state) -> {
        output.writeByte(ADVANCE_HANDOVER);
        output.writeNumber(handover.child());
        output.writeNumber(handover.hashClass().residue());
        output.writeNumber(handover.hashClass().modulus());
        output.writeByte(state.ordinal());
      }
      case Command.ActivateShard _ -> output.writeByte(ACTIVATE_SHARD);
      case Command.ImportResult(SavedResult result) -> {
        output.writeByte(IMPORT_RESULT);
        output.writeKey(result.key());
        output.writeByte(result.status().ordinal());
        output.writeVersion(result.version());
      }
      case Command.ImportPlaceholder placeholder -> {
        output.writeByte(IMPORT_PLACEHOLDER);
        output.writeTag(placeholder.tag());
        output.writeVersion(placeholder.version());
        output.writeFixedInt(placeholder.bodyBytes());
        WriteCodec.writeIndexEntry(output, placeholder.indexEntry());
      }
    }
  }

  private static Command readCommand(FieldReader input) {
    int type = input.readByte();
    return switch (type) {
      case ROUND -> readRound(input);
      case APPEND_LOG ->
          new Command.AppendLog(
              input.readName(),
              input.readInt(),
              input.readInt(),
              input.readList(() -> WriteCodec.readLoggedWrite(input)));
      case DELETE -> WriteCodec.readDelete(input);
      case PLAN ->
          new Command.Plan(
              input.readBytes(),
              input.readBytes(),
              input.readInt(),
              input.readDouble(),
              input.readInt());
      case RETRY_JOB -> new Command.RetryJob(input.readNumber(), input.readInt());
      case FINISH ->
          new Command.Finish(
              input.readNumber(),
              input.readList(input::readName),
              input.readList(input::readLayout),
              input.readFixedLong(),
              DamageCodec.readJobDamage(input));
      case SET_DAMAGE -> DamageCodec.readSetDamage(input);
      case ABANDON_DAMAGE -> new Command.AbandonDamage();
      case COVER_BACKUP -> new Command.CoverBackup();
      case CREATE ->
          new Command.Create(input.readInt(), input.readInt(), input.readDouble(), input.readInt());
      case OPEN_LOG ->
          new Command.OpenLog(
              input.readInt(), input.readInt(), input.readList(input::readLayout), input.readInt());
      case CLOSE_LOG -> new Command.CloseLog(input.readName());
      case ABORT_UPLOAD -> new Command.AbortUpload(input.readVersion());
      case START_REFRESH -> new Command.StartRefresh();
      case START_REPAIR -> new Command.StartRepair(input.readLongs());
      case CONFIRM_BACKUP ->
          new Command.ConfirmBackup(input.readNumber(), input.readInt(), input.readNumber());
      case ADVANCE_HANDOVER ->
          new Command.AdvanceHandover(
              new Handover(input.readInt(), new HashClass(input.readInt(), input.readInt())),
              Handover.State.values()[input.readByte()]);
      case ACTIVATE_SHARD -> new Command.ActivateShard();
      case IMPORT_RESULT ->
          new Command.ImportResult(
              new SavedResult(
                  input.readKey(), Result.Status.values()[input.readByte()], input.readVersion()));
      case IMPORT_PLACEHOLDER ->
          new Command.ImportPlaceholder(
              input.readTag(),
              input.readVersion(),
              input.readFixedInt(),
              WriteCodec.readIndexEntry(input));
      default ->
          throw new IllegalArgumentException(
              "command type " + type + " is unknown; upgrade this gateway");
    };
  }
}
