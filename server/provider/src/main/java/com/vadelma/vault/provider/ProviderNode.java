package com.vadelma.vault.provider;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.FileMonitor;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.protocol.WireFormat;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorGroup;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running storage node: a {@link StorageService} with its files, threads and mutual-TLS listener.
 * A failed fsync or a broken invariant halts the process.
 */
public final class ProviderNode implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderNode.class);

  private static final int READER_THREAD_COUNT = 8;
  private static final int BULK_READER_THREAD_COUNT = 2;
  private static final int MAX_CONNECTIONS = 8192;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;
  private static final WriteBufferWaterMark REPLY_BUFFER_LIMITS =
      new WriteBufferWaterMark(4 << 20, 8 << 20);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Closed from first to last. */
  private final Deque<Closeable> resources = new ArrayDeque<>();

  private ProviderNode() {}

  /**
   * Recovers the data directory and returns once the node listens.
   *
   * @throws ConfigException if the directory, the certificates or the port cannot be used
   */
  public static ProviderNode start(ProviderConfig config) throws IOException {
    var node = new ProviderNode();
    try {
      node.startServices(config);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    while (!resources.isEmpty()) {
      resources.removeFirst().close();
    }
  }

  private void startServices(ProviderConfig config) throws IOException {
    long startNanos = System.nanoTime();
    var directory = DataDirectory.open(config.dataDirectory(), config.clusterId(), config.name());
    resources.add(directory::close);
    NodeTls tls = NodeTls.load(config.tlsDirectory(), directory.getPath());
    var network = new StorageEventLoops(startEventLoop("network"), startEventLoop("network-bulk"));
    Executor readers = startReaders("reader", READER_THREAD_COUNT);
    Executor bulkReaders = startReaders("reader-bulk", BULK_READER_THREAD_COUNT);
    var disk = new FileDisk(directory.getPath());
    StorageService service =
        StorageService.open(
            new StorageEnvironment(
                config.provider(),
                RANDOM.nextLong(),
                StorageSettings.fromConfig(config),
                disk,
                StorageEnvironment.createWriters(
                    stream -> startThread("writer-" + stream.name().toLowerCase(Locale.ROOT))),
                startThread("maintenance"),
                readers,
                bulkReaders));
    resources.addLast(service);
    resources.addFirst(new FileMonitor(directory::checkOwnership, disk::checkNextFiles));
    RequestLog requestLog = null;
    if (config.requestLog() != null) {
      requestLog = new RequestLog(config.requestLog(), service::getShareBytes);
      resources.addLast(requestLog);
    }
    startListener(config, network, tls, service, requestLog, new StartupGate(directory.wasEmpty()));
    LOG.info(
        "Node {} of provider {} listens on {}:{} after {} ms",
        config.name(),
        config.provider(),
        config.host(),
        config.port(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private void startListener(
      ProviderConfig config,
      StorageEventLoops network,
      NodeTls tls,
      StorageService service,
      @Nullable RequestLog requestLog,
      StartupGate gate) {
    SslContext context = tls.createServerContext(NodeIdentity::isGateway);
    ChannelGroup channels = new DefaultChannelGroup(network.interactive().next(), true);
    resources.addFirst(() -> channels.close().awaitUninterruptibly());
    Consumer<Channel> acceptor =
        channel -> {
          if (channels.size() > MAX_CONNECTIONS) {
            channel.close();
            return;
          }
          channels.add(channel);
          channel.pipeline().addLast(tls.createHandler(context, channel));
          WireFormat.addFraming(channel);
          channel
              .pipeline()
              .addLast(
                  new ConnectionHandler(service, requestLog, tls.getRevocations(), gate, network));
        };
    // TLS handshakes take milliseconds, so connections start on the bulk loop.
    ChannelFuture bind =
        EventLoops.createServerBootstrap(network.bulk(), acceptor)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, REPLY_BUFFER_LIMITS)
            .bind(config.host(), config.port())
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new ConfigException(
          "cannot listen on %s:%d (%s); free the port, or change host or port in %s"
              .formatted(config.host(), config.port(), bind.cause(), ProviderConfig.FILE_NAME));
    }
    channels.add(bind.channel());
    gate.startTimeout(new EventLoopScheduler(network.interactive().next()));
  }

  private EventLoopGroup startEventLoop(String name) {
    EventLoopGroup group = EventLoops.createGroup(name, 1);
    resources.addFirst(() -> stopThreads(group));
    return group;
  }

  private Executor startReaders(String name, int threadCount) {
    ExecutorService readers =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(name, true));
    resources.addFirst(readers::close);
    return readers;
  }

  private Scheduler startThread(String name) {
    var loop = new DefaultEventLoop(new DefaultThreadFactory(name, true));
    resources.addFirst(() -> stopThreads(loop));
    return new EventLoopScheduler(loop);
  }

  private static void stopThreads(EventExecutorGroup threads) {
    threads
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly();
  }
}
