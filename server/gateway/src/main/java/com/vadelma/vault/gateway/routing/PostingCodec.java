package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The messages with which a gateway lists the postings of the shards that another one leads.
 *
 * <pre>
 * request: shards | count (4) | [key hash (8)]... | count (4) | [first scope (4) | last scope (4)]...
 *          | after (16) | limit (4) | awaits backup (1)
 * listing: count (4) | [posting (16)]... | children | [refusal cause (1)]
 * shards, children: count (4) | [shard (4)]...
 * </pre>
 */
final class PostingCodec {
  record ShardsRequest(List<Integer> shards, PostingRequest request) {}

  private PostingCodec() {}

  static byte[] encodeRequest(List<Integer> shards, PostingRequest request) {
    ByteBuf output = Unpooled.buffer();
    writeList(output, shards, output::writeInt);
    writeList(output, request.keyHashes(), output::writeLong);
    writeList(
        output, request.scopes(), range -> output.writeInt(range.first()).writeInt(range.last()));
    return ByteBufUtil.getBytes(
        output
            .writeBytes(request.after().toBytes())
            .writeInt(request.limit())
            .writeBoolean(request.awaitsBackup()));
  }

  static ShardsRequest decodeRequest(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    return new ShardsRequest(
        readList(input, input::getInt),
        new PostingRequest(
            readList(input, input::getLong),
            readList(input, () -> new PostingRequest.ScopeRange(input.getInt(), input.getInt())),
            Posting.readFrom(input),
            input.getInt(),
            input.get() != 0));
  }

  static byte[] encodeListing(PostingListing listing) {
    ByteBuf output = Unpooled.buffer();
    writeList(output, listing.postings(), posting -> output.writeBytes(posting.toBytes()));
    writeList(output, listing.children(), output::writeInt);
    if (listing.refusal() != null) {
      OperationCodec.writeEnum(output, listing.refusal());
    }
    return ByteBufUtil.getBytes(output);
  }

  static PostingListing decodeListing(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    return new PostingListing(
        readList(input, () -> Posting.readFrom(input)),
        readList(input, input::getInt),
        input.hasRemaining() ? Outcome.RefusalCause.values()[input.get()] : null);
  }

  private static <T> void writeList(ByteBuf output, List<T> elements, Consumer<T> writeElement) {
    output.writeInt(elements.size());
    elements.forEach(writeElement);
  }

  private static <T> List<T> readList(ByteBuffer input, Supplier<T> readElement) {
    var elements = new ArrayList<T>();
    for (int count = input.getInt(); count > 0; count--) {
      elements.add(readElement.get());
    }
    return elements;
  }
}
