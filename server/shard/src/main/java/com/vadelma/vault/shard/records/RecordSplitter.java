package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.shard.api.Operation;
import java.util.Arrays;

/**
 * Splits one record version into entries, which {@link RecordAssembler} joins. Immutable.
 *
 * <p>Every entry but the last fills a page. The media type follows the body, so a fragment's offset
 * in the body does not depend on it. A coded media type is in the last entry. A literal one starts
 * where the body ends, and continues in further entries if it does not fit.
 */
final class RecordSplitter {
  private final Operation.Store store;
  private final long version;
  private final int fragmentCapacity;
  private final int bodyEntryCount;

  /** The characters of a literal media type that fit in the entry in which the body ends. */
  private final int firstLiteralCapacity;

  private final int entryCount;

  RecordSplitter(Operation.Store store, long version, int pageBytes) {
    this.store = store;
    this.version = version;
    fragmentCapacity = PageCodec.getFragmentCapacity(pageBytes, store.id().length);
    bodyEntryCount = Math.max(1, Math.ceilDiv(store.body().length, fragmentCapacity));
    int freeBytes = bodyEntryCount * fragmentCapacity - store.body().length;
    firstLiteralCapacity = Math.max(0, freeBytes - MediaType.LITERAL_HEADER_BYTES);
    int literalLength = store.mediaType().isLiteral() ? store.mediaType().getText().length() : 0;
    int overflowLength = Math.max(0, literalLength - firstLiteralCapacity);
    entryCount = bodyEntryCount + Math.ceilDiv(overflowLength, getLiteralCapacity());
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the bytes that entry {@code index} takes in a page, without copying its data. */
  int getEncodedSize(int index) {
    int dataLength = getBodyOffset(index + 1) - getBodyOffset(index);
    return getEntryOverhead() + dataLength + sliceMediaType(index).getEncodedSize();
  }

  int sumEncodedSizes() {
    int byteCount = 0;
    for (int index = 0; index < entryCount; index++) {
      byteCount += getEncodedSize(index);
    }
    return byteCount;
  }

  /** Returns entry {@code index}. The only entry of a record shares the store's body array. */
  PageEntry createEntry(int index) {
    if (entryCount == 1) {
      return new PageEntry(
          store.id(), version, RecordLocation.WHOLE_RECORD, store.body(), store.mediaType());
    }
    byte[] data = Arrays.copyOfRange(store.body(), getBodyOffset(index), getBodyOffset(index + 1));
    return new PageEntry(store.id(), version, index, data, sliceMediaType(index));
  }

  /** Returns the directory's value for the record at {@link RecordLocation#address}. */
  RecordLocation createLocation(long address) {
    int overheadBytes = getEntryOverhead() + store.mediaType().getEncodedSize() / entryCount;
    int overheadWords =
        Math.min(RecordLocation.countWords(overheadBytes), RecordLocation.MAX_OVERHEAD_WORDS);
    return new RecordLocation(version, store.body().length, overheadWords, address);
  }

  private int getEntryOverhead() {
    return PageEntry.HEADER_BYTES + store.id().length;
  }

  private int getBodyOffset(int index) {
    return Math.min(index * fragmentCapacity, store.body().length);
  }

  private MediaType sliceMediaType(int index) {
    MediaType mediaType = store.mediaType();
    if (entryCount == 1 || !mediaType.isLiteral()) {
      return index == entryCount - 1 ? mediaType : MediaType.NONE;
    }
    return MediaType.fromText(
        mediaType.getText().substring(getLiteralOffset(index), getLiteralOffset(index + 1)));
  }

  private int getLiteralOffset(int index) {
    int offset = firstLiteralCapacity + (index - bodyEntryCount) * getLiteralCapacity();
    return Math.clamp(offset, 0, store.mediaType().getText().length());
  }

  private int getLiteralCapacity() {
    return fragmentCapacity - MediaType.LITERAL_HEADER_BYTES;
  }
}
