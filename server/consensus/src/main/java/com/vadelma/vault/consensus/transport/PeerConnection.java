package com.vadelma.vault.consensus.transport;

import com.vadelma.vault.common.NodeCertificate;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.common.RevocationStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.cert.CRLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A blocking TLS connection between two gateways. It carries one request at a time, except that
 * consecutive APPEND_ENTRIES or HEARTBEAT requests may be pipelined. After the first reply one
 * thread may read while another writes; any thread may close it.
 *
 * <pre>
 * frame: | version (1) = 3 | type (1) | shard (4) | length (4) | payload |
 * </pre>
 *
 * <p>Each request is answered by one REPLY or ERROR frame, except FETCH_CHECKPOINT, whose REPLY
 * frames carry the file and end with an empty one.
 */
public final class PeerConnection implements AutoCloseable {
  /** Also versions the log entries and checkpoints, so no gateway gets one that it cannot apply. */
  private static final int VERSION = 3;

  private static final int MAX_PAYLOAD_BYTES = 8 << 20;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_MERGED_REQUEST_COUNT = 4;

  /** Exceeds the TLS record of an alert or a key update, neither of which starts a frame. */
  private static final int MAX_TLS_CONTROL_BYTES = 64;

  /** The frame types. The ordinal is the wire code, so only append. */
  public enum FrameType {
    REPLY,
    ERROR,
    STATUS,
    REQUEST_VOTE,
    APPEND_ENTRIES,
    START_ELECTION,
    OFFER_CHECKPOINT,
    FETCH_CHECKPOINT,
    /** Carries the sender's revocation list; the reply carries the receiver's. */
    EXCHANGE_REVOCATIONS,
    /** Sent only to a gateway whose {@code PeerReport} accepts it. */
    WARM_UPDATE,
    HEARTBEAT,
    /**
     * Asks whether a shard may move onto the receiver: | reservation (1) |, then | granted (1) |.
     */
    RESERVE_MOVE;

    private static final FrameType[] VALUES = values();
  }

  public record Frame(FrameType type, int shard, byte[] payload) {}

  /** The peer answered with an ERROR frame; the connection is still usable. */
  public static final class RefusedException extends IOException {
    RefusedException(String message) {
      super(message);
    }
  }

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private final SSLSocket tlsSocket;
  private final RevocationStore revocations;
  private final Predicate<NodeIdentity> isAllowed;
  private final AtomicInteger unreadReplyCount = new AtomicInteger();
  private @Nullable NodeCertificate peer;
  private RevocationList sentList = RevocationList.EMPTY;
  private volatile long deadlineNanos;

  /** The connection ends once its peer is revoked or fails {@code isAllowed}. */
  PeerConnection(
      Socket socket,
      SSLSocket tlsSocket,
      Duration timeout,
      RevocationStore revocations,
      Predicate<NodeIdentity> isAllowed)
      throws IOException {
    this.tlsSocket = tlsSocket;
    this.revocations = revocations;
    this.isAllowed = isAllowed;
    this.socket = socket;
    input = new DataInputStream(new BufferedInputStream(tlsSocket.getInputStream(), BUFFER_BYTES));
    output =
        new DataOutputStream(new BufferedOutputStream(tlsSocket.getOutputStream(), BUFFER_BYTES));
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Lets {@link PeerNetwork} close the connection {@code timeout} from now. */
  void setTimeout(Duration timeout) {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  boolean isConnectedTo(InetSocketAddress address) {
    return address.equals(socket.getRemoteSocketAddress());
  }

  boolean isExpired() {
    return socket.isClosed() || System.nanoTime() - deadlineNanos > 0;
  }

  /** Sends any new revocation list, then a request, and returns the payload of its reply. */
  public byte[] sendRequest(FrameType type, int shard, byte[] payload, Duration timeout)
      throws IOException {
    writeRequest(type, shard, payload, timeout);
    return readReply();
  }

  /**
   * Sends any new revocation list, then a request.
   *
   * @throws ProtocolException if an earlier reply is unread, since it would be taken for this one's
   */
  public void writeRequest(FrameType type, int shard, byte[] payload, Duration timeout)
      throws IOException {
    if (unreadReplyCount.get() > 0) {
      throw new ProtocolException("unreadReplyCount=" + unreadReplyCount + "; reconnect first");
    }
    setTimeout(timeout);
    if (hasUnsentRevocations()) {
      exchangeRevocations();
    }
    writePipelinedRequest(type, shard, payload);
  }

  /**
   * Sends an append that continues an unanswered one. Returns false and sends nothing while a new
   * revocation list waits, so that the pipeline drains and {@link #writeRequest} sends the list.
   */
  public boolean tryWritePipelinedAppend(int shard, byte[] payload) throws IOException {
    if (hasUnsentRevocations()) {
      return false;
    }
    writePipelinedRequest(FrameType.APPEND_ENTRIES, shard, payload);
    return true;
  }

  private boolean hasUnsentRevocations() {
    return !revocations.getList().equals(sentList);
  }

  /** Leaves both gateways with the newer of their revocation lists. */
  void exchangeRevocations() throws IOException {
    sentList = revocations.getList();
    writePipelinedRequest(FrameType.EXCHANGE_REVOCATIONS, 0, sentList.getEncoded());
    offerRevocations(readReply());
  }

  /** Returns the reply to an EXCHANGE_REVOCATIONS request with {@code payload}. */
  public byte[] answerRevocations(byte[] payload) throws IOException {
    offerRevocations(payload);
    return revocations.getList().getEncoded();
  }

  /**
   * Reads one request and, after a small append, the pipelined requests that have begun to arrive.
   * On a slow link, several large appends would outlast the first one's timeout.
   */
  List<Frame> readRequests() throws IOException {
    var requests = new ArrayList<Frame>();
    do {
      requests.add(readFrame());
    } while (requests.getLast().type() == FrameType.APPEND_ENTRIES
        && requests.getLast().payload().length <= BUFFER_BYTES
        && requests.size() < MAX_MERGED_REQUEST_COUNT
        && socket.getInputStream().available() > MAX_TLS_CONTROL_BYTES);
    return requests;
  }

  /** Returns the payload of the reply to the oldest unanswered request. */
  public byte[] readReply(Duration timeout) throws IOException {
    setTimeout(timeout);
    return readReply();
  }

  byte[] readReply() throws IOException {
    Frame reply = readFrame();
    // FETCH_CHECKPOINT has several replies.
    unreadReplyCount.updateAndGet(count -> Math.max(0, count - 1));
    if (reply.type() != FrameType.REPLY) {
      throw new RefusedException(new String(reply.payload(), StandardCharsets.UTF_8));
    }
    return reply.payload();
  }

  /** Sends a request without a revocation list, even if earlier replies are unread. */
  void writePipelinedRequest(FrameType type, int shard, byte[] payload) throws IOException {
    unreadReplyCount.incrementAndGet();
    writeFrame(type, shard, payload);
  }

  void writeFrame(FrameType type, int shard, byte[] payload) throws IOException {
    checkPeer();
    output.writeByte(VERSION);
    output.writeByte(type.ordinal());
    output.writeInt(shard);
    output.writeInt(payload.length);
    output.write(payload);
    output.flush();
  }

  Frame readFrame() throws IOException {
    checkPeer();
    int version = input.readUnsignedByte();
    int type = input.readUnsignedByte();
    int shard = input.readInt();
    int length = input.readInt();
    if (version != VERSION
        || type >= FrameType.VALUES.length
        || length < 0
        || length > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException(
          "unsupported frame with version=%d, type=%d, length=%d; run the same release on all gateways"
              .formatted(version, type, length));
    }
    byte[] payload = new byte[length];
    input.readFully(payload);
    checkPeer();
    return new Frame(FrameType.VALUES[type], shard, payload);
  }

  private void offerRevocations(byte[] der) throws IOException {
    try {
      revocations.offerList(der);
    } catch (CRLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Closes the connection and throws if the peer is revoked or not allowed. It runs for each frame,
   * because the trust manager sees no open connection or resumed session.
   */
  private void checkPeer() throws IOException {
    if (peer == null) {
      tlsSocket.startHandshake();
      peer = NodeCertificate.fromSession(tlsSocket.getSession());
    }
    if (revocations.getList().isRevoked(peer) || !isAllowed.test(peer.identity())) {
      close();
      throw new SSLPeerUnverifiedException(
          "gateway " + peer.identity().name() + " is not a member, or its certificate is revoked");
    }
  }

  /** Closes the TCP socket, because closing the TLS socket waits for a blocked writer. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(PeerConnection.class).debug("cannot close {}", socket, e);
    }
  }
}
