package com.vadelma.vault.verification.obliviousness.logs;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;
import static com.vadelma.vault.verification.obliviousness.Check.CLOSING_LABEL_AGE;
import static com.vadelma.vault.verification.obliviousness.Check.COMPLETE_READ;
import static com.vadelma.vault.verification.obliviousness.Check.DISJOINT_IDENTIFIERS;
import static com.vadelma.vault.verification.obliviousness.Check.PAD_LABEL_AGE;
import static com.vadelma.vault.verification.obliviousness.Check.PUBLIC_SIZES;
import static com.vadelma.vault.verification.obliviousness.Check.SINGLE_READ;
import static com.vadelma.vault.verification.obliviousness.Check.UNIFORM_POSITIONS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.SizeLadder;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Score;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replays pooled request logs, and checks them without keys or ground truth. */
public final class RequestLogChecks {
  private static final int FULL_MASK = (1 << ITEM_SLOTS) - 1;
  private static final int POSITION_BIN_COUNT = 16;

  private record NodeLabel(int node, Label label) {}

  /** A round's get of the slots {@code mask} of {@code item}, which its node had served before. */
  private record RepeatedRead(LoggedRequest get, Item item, int mask) {}

  private static final class Item {
    final Label extent;
    final List<Item> column;
    final int index;
    final long putMicros;
    int roundMask;
    int readMask;

    /**
     * {@code column} has the items of this one's extent at its node, in the order of their puts.
     */
    Item(Label extent, List<Item> column, long putMicros) {
      this.extent = extent;
      this.column = column;
      this.putMicros = putMicros;
      index = column.size();
    }
  }

  private static final class Provider {
    final NavigableMap<Long, DoubleList> logAgesByMicros = new TreeMap<>();
    final Map<Long, Integer> slotCountsByMicros = new TreeMap<>();
    final long[] positionCounts = new long[POSITION_BIN_COUNT];
    boolean holdsPads;
  }

  private final List<Provider> providers =
      Stream.generate(Provider::new).limit(Membership.PROVIDER_COUNT).toList();
  private final Map<NodeLabel, List<Item>> columnsByExtent = new HashMap<>();
  private final Map<Object, Integer> providersByIdentifier = new HashMap<>();
  private final Set<List<Object>> roundGets = new HashSet<>();

  /** The copies of an item have one label, and so one element. */
  private final Map<Label, Item> items = new HashMap<>();

  private final Map<NodeLabel, Integer> roundMasks = new HashMap<>();
  private final Map<Check, List<String>> violations = new EnumMap<>(Check.class);
  private final List<RepeatedRead> repeatedReads = new ArrayList<>();

  /** Whole copies have one column, and stripes one per node. */
  private final Map<Label, List<List<Item>>> distinctColumnsByExtent = new HashMap<>();

  private final Set<Integer> arrayItemSizes;
  private final Set<Long> shardOwners = new HashSet<>();
  private int documentItemBytes;
  private long roundSlotCount;
  private long consumedColumnCount;

  private RequestLogChecks(List<LoggedRequest> requests, int padBytes) {
    arrayItemSizes =
        Stream.of(StoredArray.SHARE_BYTES, padBytes)
            .map(valueBytes -> ITEM_SLOTS * (valueBytes + SlotCipher.OVERHEAD_BYTES))
            .collect(Collectors.toSet());
    for (LoggedRequest put : requests) {
      if (put.type() == LoggedRequest.Type.PUT
          && (put.stream() != Request.Put.Stream.DATA
              || arrayItemSizes.contains(put.itemBytes()))) {
        shardOwners.add(put.identifiers().getFirst());
      }
    }
    for (LoggedRequest request : requests) {
      recordIdentifiers(request);
      switch (request.type()) {
        case PUT -> replayPut(request);
        case ROUND_GET -> replayRoundGet(request);
        case BULK_GET -> markSlotsRead(request);
        case DELETE -> replayDelete(request);
        case WHOLE_GET -> {}
      }
    }
    for (RepeatedRead read : repeatedReads) {
      if (!isInRebuiltStripe(read)) {
        addViolation(
            SINGLE_READ, read.get(), "a slot of extent " + read.item().extent + " was read");
      }
    }
  }

  /**
   * Returns the findings of all checks, for one shard that stores whole copies.
   *
   * @param requests in the order of their arrival
   * @param hasSendTimes whether the gets of one round have one time. Otherwise the sizes of rounds
   *     are not checked, since a round divides among the nodes once an array lacks a copy.
   */
  public static List<Finding> checkRequests(
      List<LoggedRequest> requests,
      ShardSettings settings,
      AgePhases phases,
      boolean hasSendTimes) {
    var checks = new RequestLogChecks(requests, settings.padFormat().getPadBytes());
    var findings = new ArrayList<>(checks.listFindings(phases, hasSendTimes));
    findings.addAll(LabelChecks.checkLabels(requests, checks::isDocumentPut));
    findings.sort(Comparator.comparing(Finding::check));
    return findings;
  }

  /** Returns the findings of the checks that hold for any workload, layout and shard count. */
  static List<Finding> checkAnyWorkload(List<LoggedRequest> requests, boolean hadFaults) {
    var checks = new RequestLogChecks(requests, StoredArray.SEED_BYTES);
    var findings = new ArrayList<>(LabelChecks.checkLabels(requests, checks::isDocumentPut));
    if (!hadFaults) {
      findings.add(checks.createFinding(SINGLE_READ, checks.roundSlotCount, "slots"));
    }
    findings.add(checks.createFinding(PUBLIC_SIZES, checks.items.size(), "items"));
    if (requests.stream().map(LoggedRequest::provider).distinct().count() > 1) {
      findings.add(checks.checkIdentifiers());
    }
    findings.sort(Comparator.comparing(Finding::check));
    return findings;
  }

  /** The owner of a document, such as the membership, puts no array, log batch or backup. */
  private boolean isDocumentPut(LoggedRequest put) {
    return !shardOwners.contains(put.identifiers().getFirst());
  }

  private void addViolation(Check check, LoggedRequest request, String description) {
    addViolation(check, request.provider(), request.timeMicros(), description);
  }

  private void addViolation(Check check, int provider, long timeMicros, String description) {
    violations
        .computeIfAbsent(check, _ -> new ArrayList<>())
        .add("provider %d at %d us: %s".formatted(provider, timeMicros, description));
  }

  private void recordIdentifiers(LoggedRequest request) {
    var identifiers = new ArrayList<Object>(request.labels());
    identifiers.addAll(request.identifiers());
    if (request.extent() != null) {
      identifiers.add(request.extent());
    }
    for (Object identifier : identifiers) {
      int provider = providersByIdentifier.computeIfAbsent(identifier, _ -> request.provider());
      if (provider != request.provider()) {
        addViolation(
            DISJOINT_IDENTIFIERS, request, identifier + " is also at provider " + provider);
      }
    }
  }

  private void replayPut(LoggedRequest put) {
    Label extent = Objects.requireNonNull(put.extent());
    if (extent.namesWriteProbeExtent() || put.stream() == Request.Put.Stream.BACKUP) {
      return;
    }
    if (isDocumentPut(put)) {
      documentItemBytes = documentItemBytes == 0 ? put.itemBytes() : documentItemBytes;
      if (put.itemBytes() != documentItemBytes) {
        addViolation(PUBLIC_SIZES, put, "a document's item has " + put.itemBytes() + " bytes");
      }
    } else if (put.stream() == Request.Put.Stream.LOG) {
      int cellBytes = StoredArray.SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;
      if (put.itemBytes() != cellBytes * SizeLadder.roundUp(put.itemBytes() / cellBytes)) {
        addViolation(PUBLIC_SIZES, put, "a log batch has " + put.itemBytes() + " bytes");
      }
    } else {
      if (!arrayItemSizes.contains(put.itemBytes())) {
        addViolation(PUBLIC_SIZES, put, "an item has " + put.itemBytes() + " bytes");
      }
      providers.get(put.provider()).holdsPads |= put.stream() == Request.Put.Stream.PADS;
      Item firstCopy = items.get(put.labels().getFirst());
      List<Item> column =
          columnsByExtent.computeIfAbsent(
              new NodeLabel(put.node(), extent),
              _ -> firstCopy == null ? addColumn(extent) : firstCopy.column);
      for (Label label : put.labels()) {
        if (!items.containsKey(label)) {
          var item = new Item(extent, column, put.timeMicros());
          column.add(item);
          items.put(label, item);
        }
      }
    }
  }

  private List<Item> addColumn(Label extent) {
    var column = new ArrayList<Item>();
    distinctColumnsByExtent.computeIfAbsent(extent, _ -> new ArrayList<>()).add(column);
    return column;
  }

  /**
   * A hedge reads a position from the other columns of its stripe, whose own rounds may read it
   * too. Only a hedge reads parity, so only then has the position been read from over k columns.
   */
  private boolean isInRebuiltStripe(RepeatedRead read) {
    List<List<Item>> columns = distinctColumnsByExtent.getOrDefault(read.item().extent, List.of());
    int index = read.item().index;
    long readColumnCount =
        columns.stream()
            .filter(column -> index < column.size())
            .filter(column -> (column.get(index).roundMask & read.mask()) == read.mask())
            .count();
    return columns.size() > 1 && readColumnCount > columns.size() - Redundancy.PARITY_PIECES;
  }

  private void replayRoundGet(LoggedRequest get) {
    // A get without a reply is repeated whole, which shows nothing new.
    if (!roundGets.add(List.of(get.node(), get.labels(), IntList.of(get.masks())))) {
      return;
    }
    boolean isHedge = false;
    for (int index = 0; index < get.masks().length; index++) {
      Label label = get.labels().get(index);
      int mask = get.masks()[index];
      var key = new NodeLabel(get.node(), label);
      Item item = items.get(label);
      if (item == null) {
        addViolation(SINGLE_READ, get, label + " is not an item of an array");
        return;
      }
      int repeatedMask = roundMasks.getOrDefault(key, 0) & mask;
      if (repeatedMask != 0) {
        repeatedReads.add(new RepeatedRead(get, item, repeatedMask));
      }
      roundMasks.merge(key, mask, (first, second) -> first | second);
      isHedge |= (item.roundMask & mask) != 0;
      item.roundMask |= mask;
    }
    markSlotsRead(get);
    if (!isHedge) {
      addRoundSamples(get);
    }
  }

  private void addRoundSamples(LoggedRequest get) {
    Provider provider = providers.get(get.provider());
    provider.slotCountsByMicros.merge(get.timeMicros(), get.countSlots(), Integer::sum);
    DoubleList logAges =
        provider.logAgesByMicros.computeIfAbsent(get.timeMicros(), _ -> new DoubleArrayList());
    for (int index = 0; index < get.masks().length; index++) {
      Item item = Objects.requireNonNull(items.get(get.labels().get(index)));
      for (int mask = get.masks()[index]; mask != 0; mask &= mask - 1) {
        int position = item.index * ITEM_SLOTS + Integer.numberOfTrailingZeros(mask);
        provider
            .positionCounts[POSITION_BIN_COUNT * position / (item.column.size() * ITEM_SLOTS)]++;
        logAges.add(Math.log(1.0 + get.timeMicros() - item.putMicros));
        roundSlotCount++;
      }
    }
  }

  private void markSlotsRead(LoggedRequest get) {
    for (int index = 0; index < get.masks().length; index++) {
      Item item = items.get(get.labels().get(index));
      if (item != null) {
        item.readMask |= get.masks()[index];
      }
    }
  }

  /** Parity, log pads and the output of a failed job are deleted unread. */
  private void replayDelete(LoggedRequest delete) {
    for (Label extent : delete.labels()) {
      List<Item> column = columnsByExtent.remove(new NodeLabel(delete.node(), extent));
      if (column != null && column.stream().anyMatch(item -> item.readMask != 0)) {
        consumedColumnCount++;
        if (column.stream().anyMatch(item -> item.readMask != FULL_MASK)) {
          addViolation(COMPLETE_READ, delete, "extent " + extent + " was read in part");
        }
      }
    }
  }

  private List<Finding> listFindings(AgePhases phases, boolean hasSendTimes) {
    var findings = new ArrayList<Finding>();
    long roundCount = 0;
    for (int index = 0; index < providers.size(); index++) {
      Provider provider = providers.get(index);
      String subject = "provider " + index;
      findings.add(
          phases
              .compareAges(provider.logAgesByMicros)
              .toFinding(provider.holdsPads ? PAD_LABEL_AGE : CLOSING_LABEL_AGE, subject));
      findings.add(testPositions(provider.positionCounts, subject));
      if (provider.holdsPads && hasSendTimes) {
        roundCount += provider.slotCountsByMicros.size();
        checkRoundSizes(index);
      }
    }
    findings.add(createFinding(SINGLE_READ, roundSlotCount, "slots"));
    findings.add(createFinding(COMPLETE_READ, consumedColumnCount, "deleted columns"));
    findings.add(
        createFinding(
            PUBLIC_SIZES, items.size(), "items, and " + roundCount + " rounds at pad providers"));
    findings.add(checkIdentifiers());
    return findings;
  }

  private Finding checkIdentifiers() {
    return createFinding(DISJOINT_IDENTIFIERS, providersByIdentifier.size(), "identifiers");
  }

  /** A reading step selects one slot at each pad provider. */
  private void checkRoundSizes(int provider) {
    providers
        .get(provider)
        .slotCountsByMicros
        .forEach(
            (timeMicros, slotCount) -> {
              if (SizeLadder.roundUpSteps(slotCount) != slotCount) {
                addViolation(
                    PUBLIC_SIZES, provider, timeMicros, "a round has " + slotCount + " slots");
              }
            });
  }

  /** Reads without replacement are more even than independent ones, so the test is one-sided. */
  private static Finding testPositions(long[] counts, String subject) {
    double deviation = RandomnessTest.computeDeviations(counts);
    long slotCount = Arrays.stream(counts).sum();
    String detail = String.format(Locale.ROOT, "slots, z = %.1f", deviation);
    return Finding.ofExactCheck(
        UNIFORM_POSITIONS,
        subject,
        slotCount,
        detail,
        deviation > Score.MAX_STANDARD_ERRORS ? List.of(slotCount + " " + detail) : List.of());
  }

  private Finding createFinding(Check check, long count, String unit) {
    return Finding.ofExactCheck(check, "", count, unit, violations.getOrDefault(check, List.of()));
  }
}
