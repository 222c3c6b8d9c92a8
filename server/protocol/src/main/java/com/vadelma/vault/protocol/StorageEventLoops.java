package com.vadelma.vault.protocol;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;

/** The event loops of each {@link TrafficClass}, from {@code EventLoops.createGroup}. */
public record StorageEventLoops(EventLoopGroup interactive, EventLoopGroup bulk) {
  /** Returns the loop for a new connection. */
  public EventLoop selectLoop(TrafficClass trafficClass) {
    return (trafficClass == TrafficClass.BULK ? bulk : interactive).next();
  }
}
