package com.vadelma.vault.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.function.Consumer;

/** The Netty transport: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
  private static final BackgroundResolverGroup RESOLVERS =
      new BackgroundResolverGroup(InetAddress::getAllByName);

  /**
   * Reads into at least 16 KiB. Netty's default shrinks the buffer after a few small messages, so
   * the next larger one takes several system calls.
   */
  private static final RecvByteBufAllocator READ_BUFFERS =
      new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 64 << 10).maxMessagesPerRead(16);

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
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Returns a bootstrap of listeners that pass each new connection to {@code acceptor}. */
  public static ServerBootstrap createServerBootstrap(
      EventLoopGroup group, Consumer<Channel> acceptor) {
    return new ServerBootstrap()
        .group(group)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, READ_BUFFERS)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                acceptor.accept(channel);
              }
            });
  }

  /**
   * Returns a bootstrap of outgoing connections whose DNS lookups never block {@code eventLoop}.
   */
  public static Bootstrap createBootstrap(EventLoop eventLoop, int connectTimeoutMillis) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .resolver(RESOLVERS)
        .option(ChannelOption.RECVBUF_ALLOCATOR, READ_BUFFERS)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis);
  }
}
