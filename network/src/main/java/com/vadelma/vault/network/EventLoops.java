package com.vadelma.vault.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;

/** The Netty transport: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
  private static final BackgroundResolverGroup RESOLVERS =
      new BackgroundResolverGroup(InetAddress::getAllByName);

  /** An experiment. Netty throws if the kernel has no io_uring. */
  private static final boolean USES_IO_URING =
      Variants.getChoice("vadelma.transport", "epoll", "io_uring").equals("io_uring");

  private EventLoops() {}

  /** Creates {@code threadCount} daemon event loop threads whose names start with {@code name}. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(name, threadCount, createHandlerFactory());
  }

  private static EventLoopGroup createGroup(
      String name, int threadCount, IoHandlerFactory factory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), factory);
  }

  /** Like {@link #createGroup}, for many small messages; see {@link PacedIoHandler}. */
  public static EventLoopGroup createPacedGroup(String name, int threadCount) {
    IoHandlerFactory factory = createHandlerFactory();
    return createGroup(
        name, threadCount, executor -> new PacedIoHandler(factory.newHandler(executor)));
  }

  private static IoHandlerFactory createHandlerFactory() {
    if (USES_IO_URING) {
      IoUring.ensureAvailability();
      return IoUringIoHandler.newFactory();
    }
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  private static Class<? extends SocketChannel> getChannelClass() {
    if (USES_IO_URING) {
      return IoUringSocketChannel.class;
    }
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    if (USES_IO_URING) {
      return IoUringServerSocketChannel.class;
    }
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Returns a bootstrap of outgoing connections whose DNS lookups never block {@code eventLoop}.
   */
  public static Bootstrap createBootstrap(EventLoop eventLoop, int connectTimeoutMillis) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(getChannelClass())
        .resolver(RESOLVERS)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis);
  }
}
