package com.vadelma.vault.client;

import com.vadelma.vault.network.IndexKeysHeader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A client of a Vadelma Vault cluster. Thread-safe; share one instance.
 *
 * <p>Operations fail over between gateways and are retried until {@link
 * ClientConfig#setRetryTimeout}; a store or delete carries an idempotency key, so it applies at
 * most once. A failed operation throws {@link RefusedException} or {@link OutcomeUnknownException},
 * and an invalid id or body throws {@link IllegalArgumentException} at once.
 *
 * <p>Futures complete on an I/O thread, so their callbacks must not block. Do not modify a body
 * before its operation completes.
 */
public final class VaultClient implements AutoCloseable {
  private final ResponseStreams streams;
  private final Transport transport;
  private final Router router;
  private final RetryBudget retryBudget;
  private final @Nullable String endUser;
  private final long retryTimeoutNanos;
  private final String idempotencyKeyPrefix = UUID.randomUUID() + "-";
  private final AtomicLong idempotencyKeyCount = new AtomicLong();

  /** Creates a client. Connections are opened when requests need them. */
  public VaultClient(ClientConfig config) throws IOException {
    TrustManagerFactory trust = readTrust(config.getCaFile());
    transport = new Transport(config, trust);
    streams = new ResponseStreams(transport::getTrust);
    router = new Router(transport.gateways, config.routeCacheSize);
    retryTimeoutNanos = config.retryTimeout.toNanos();
    retryBudget = new RetryBudget(System.nanoTime());
    endUser = null;
    new GatewayMonitor(transport, router).start();
    new RevocationMonitor(transport, config.getCaFile()).start();
  }

  private VaultClient(VaultClient parent, String endUser) {
    streams = parent.streams;
    transport = parent.transport;
    router = parent.router;
    retryBudget = parent.retryBudget;
    retryTimeoutNanos = parent.retryTimeoutNanos;
    this.endUser = endUser;
  }

  /**
   * Returns a view whose requests name {@code userId}, at most 128 printable ASCII characters, in
   * the audit log. It uses this client's connections, and closing it does nothing.
   */
  public VaultClient withEndUser(String userId) {
    ApiRequest.requirePrintable("userId", userId, ' ');
    return new VaultClient(this, userId);
  }

  /** Creates a client with default settings from a cluster.json. */
  public static VaultClient open(Path clusterFile) throws IOException {
    return new VaultClient(ClientConfig.readClusterFile(clusterFile));
  }

  /** Fetches a record; empty if it does not exist. */
  public Optional<StoredRecord> get(String id) {
    return awaitResult(() -> getAsync(id));
  }

  public CompletableFuture<Optional<StoredRecord>> getAsync(String id) {
    return callAsync(ApiRequest.forRecord("GET", id)).thenApply(VaultClient::toRecord);
  }

  /**
   * Fetches any number of records with few requests, and returns those that exist, in the order of
   * {@code ids}. Each fetch is linearizable by itself; together they are not a snapshot. Throws if
   * any record is still refused after its retries, so an id that the result lacks has no record.
   * The retry timeout restarts with each attempt that answers some ids, so the call slows down to a
   * rate limit.
   */
  public Map<String, StoredRecord> getAll(Collection<String> ids) {
    return awaitResult(() -> getAllAsync(ids));
  }

  public CompletableFuture<Map<String, StoredRecord>> getAllAsync(Collection<String> ids) {
    return new MultiRecordFetch(ids, this::startCall, this::getAsync).fetchRecords();
  }

  /**
   * Returns, by id, every record that the credential may read and that has {@code indexKey}
   * throughout the call. It is not a snapshot. Use {@link #queryPage} if they may not fit in
   * memory.
   */
  public Map<String, StoredRecord> query(String indexKey) {
    var records = new LinkedHashMap<String, StoredRecord>();
    String cursor = null;
    do {
      QueryPage page = queryPage(indexKey, QueryPage.MAX_LIMIT, cursor);
      records.putAll(page.records());
      cursor = page.cursor();
    } while (cursor != null);
    return records;
  }

  /** Returns up to {@code limit} records of a query. {@code cursor} is null for the first page. */
  public QueryPage queryPage(String indexKey, int limit, @Nullable String cursor) {
    return awaitResult(() -> queryPageAsync(indexKey, limit, cursor));
  }

  public CompletableFuture<QueryPage> queryPageAsync(
      String indexKey, int limit, @Nullable String cursor) {
    return callAsync(QueryPage.createRequest(indexKey, limit, cursor))
        .thenApply(QueryPage::parseResponse);
  }

  /** Fetches a record unless it still has the ETag of {@code known}, which is then returned. */
  public Optional<StoredRecord> refresh(String id, StoredRecord known) {
    return awaitResult(() -> refreshAsync(id, known));
  }

  public CompletableFuture<Optional<StoredRecord>> refreshAsync(String id, StoredRecord known) {
    return callAsync(ApiRequest.forRecord("GET", id).withHeader("if-none-match", known.etag()))
        .thenApply(
            response -> response.getStatus() == 304 ? Optional.of(known) : toRecord(response));
  }

  /** Returns a record's ETag without fetching its body; empty if it does not exist. */
  public Optional<String> getEtag(String id) {
    return awaitResult(() -> getEtagAsync(id));
  }

  public CompletableFuture<Optional<String>> getEtagAsync(String id) {
    return callAsync(ApiRequest.forRecord("HEAD", id))
        .thenApply(response -> toRecord(response).map(StoredRecord::etag));
  }

  /** Creates or replaces a record. */
  public StoreResult put(String id, byte[] body) {
    return put(id, body, WriteOptions.UNCONDITIONAL);
  }

  public StoreResult put(String id, byte[] body, WriteOptions options) {
    return awaitResult(() -> putAsync(id, body, options));
  }

  public CompletableFuture<StoreResult> putAsync(String id, byte[] body) {
    return putAsync(id, body, WriteOptions.UNCONDITIONAL);
  }

  public CompletableFuture<StoreResult> putAsync(String id, byte[] body, WriteOptions options) {
    RecordLimits.checkBody(body);
    return callAsync(applyOptions(ApiRequest.forRecord("PUT", id).withBody(body), options))
        .thenApply(response -> new StoreResult(requireEtag(response), response.getStatus() == 201));
  }

  /** Deletes a record, present or not. */
  public void delete(String id) {
    delete(id, WriteOptions.UNCONDITIONAL);
  }

  public void delete(String id, WriteOptions options) {
    awaitResult(() -> deleteAsync(id, options));
  }

  public CompletableFuture<?> deleteAsync(String id) {
    return deleteAsync(id, WriteOptions.UNCONDITIONAL);
  }

  public CompletableFuture<?> deleteAsync(String id, WriteOptions options) {
    return callAsync(applyOptions(ApiRequest.forRecord("DELETE", id), options));
  }

  /**
   * Makes any API call with failover and retries, so {@code request} must be safe to repeat.
   * Returns a 2xx, 304 or, for an absent record, 404 response; other statuses throw.
   */
  public ApiResponse call(ApiRequest request) {
    return awaitResult(() -> callAsync(request));
  }

  public CompletableFuture<ApiResponse> callAsync(ApiRequest request) {
    return startCall(() -> request);
  }

  private CompletableFuture<ApiResponse> startCall(RetryingCall.Attempts attempts) {
    return new RetryingCall(transport, router, retryBudget, attempts, retryTimeoutNanos, endUser)
        .start();
  }

  /**
   * Sends {@code request} once, to the gateway with {@code gatewayIndex} in {@link
   * #getGatewayUrls}, and returns its response whatever the status. Throws only if none arrives.
   */
  public ApiResponse send(int gatewayIndex, ApiRequest request) {
    return awaitResult(() -> sendAsync(gatewayIndex, request));
  }

  public CompletableFuture<ApiResponse> sendAsync(int gatewayIndex, ApiRequest request) {
    // Returns a copy, because the caller may complete it on any thread, and an exchange belongs to
    // an I/O thread.
    return transport
        .sendAttempt(gatewayIndex, new Exchange(request.withEndUser(endUser), 0))
        .copy();
  }

  /** Streams the response to {@code GET path}; see {@link #openStream(ApiRequest)}. */
  public InputStream openStream(String path) throws IOException {
    return openStream(ApiRequest.of("GET", path));
  }

  /**
   * Streams the response to {@code request}, which must be safe to repeat. It tries each gateway at
   * most once, until one responds.
   */
  public InputStream openStream(ApiRequest request) throws IOException {
    List<Gateway> gateways = transport.gateways;
    int firstIndex = router.chooseRandomGateway(-1);
    for (int attempt = 0; ; attempt++) {
      try {
        return streams.openStream(
            gateways.get((firstIndex + attempt) % gateways.size()), request.withEndUser(endUser));
      } catch (IOException e) {
        if (attempt == gateways.size() - 1) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns a function from an id to its present shard, so that bulk work can keep a queue for
   * each. The function gives -1 if the credential gets no routing key, and does not follow later
   * splits.
   */
  public ToIntFunction<String> fetchShardFunction() {
    Router snapshot = new Router(transport.gateways, 1);
    snapshot.updateLeaders(call(ApiRequest.of("GET", "/v1/routing")).parseJson());
    return snapshot::findShard;
  }

  public List<URI> getGatewayUrls() {
    return transport.gateways.stream().map(gateway -> gateway.url).toList();
  }

  /** Returns the I/O threads. A request made on one of them needs no hand-over between threads. */
  public List<ScheduledExecutorService> getIoExecutors() {
    return List.copyOf(transport.eventLoops);
  }

  /** Opens the maximum number of connections at once, and closes the old ones when idle. */
  public void reopenConnections() {
    transport.forEachPool(ConnectionPool::reopenConnections);
  }

  /** Closes all connections. Unfinished operations fail. */
  @Override
  public void close() {
    if (endUser == null) {
      transport.close();
    }
  }

  private ApiRequest applyOptions(ApiRequest plainRequest, WriteOptions options) {
    ApiRequest request = plainRequest;
    if (options.ifMatch() != null) {
      request = request.withHeader("if-match", options.ifMatch());
    }
    if (options.ifAbsent()) {
      request = request.withHeader("if-none-match", "*");
    }
    if (options.mediaType() != null) {
      request = request.withHeader("content-type", options.mediaType());
    }
    if (!options.indexKeys().isEmpty() && request.method().equals("PUT")) {
      request =
          request.withHeader(
              IndexKeysHeader.NAME, IndexKeysHeader.formatHeader(options.indexKeys()));
    }
    String key = options.idempotencyKey();
    if (key == null && retryTimeoutNanos > 0) {
      key = idempotencyKeyPrefix + idempotencyKeyCount.incrementAndGet();
    }
    return key == null ? request : request.withHeader("idempotency-key", key);
  }

  private static Optional<StoredRecord> toRecord(ApiResponse response) {
    if (response.getStatus() == 404) {
      return Optional.empty();
    }
    String mediaType =
        Objects.requireNonNullElse(
            response.getHeader("content-type"), StoredRecord.DEFAULT_MEDIA_TYPE);
    List<String> indexKeys =
        IndexKeysHeader.parseHeader(
            Objects.requireNonNullElse(response.getHeader(IndexKeysHeader.NAME), ""));
    return Optional.of(
        new StoredRecord(response.getBody(), requireEtag(response), mediaType, indexKeys));
  }

  private static String requireEtag(ApiResponse response) {
    return Objects.requireNonNull(response.getHeader("etag"), "the response has no ETag header");
  }

  private <T> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    if (transport.findCurrentLoop() >= 0) {
      throw new IllegalStateException(
          "a blocking call on an I/O thread would deadlock; use the Async method");
    }
    try {
      return operation.get().join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof VaultException failure) {
        failure.fillInStackTrace();
        throw failure;
      }
      throw e;
    }
  }

  static TrustManagerFactory readTrust(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException(caFile + " is not a PEM certificate file: " + e.getMessage(), e);
    }
  }
}
