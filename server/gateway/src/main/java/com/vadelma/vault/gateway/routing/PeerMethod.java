package com.vadelma.vault.gateway.routing;

/** A rare call between gateways, whose request and response are JSON. */
public record PeerMethod<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
