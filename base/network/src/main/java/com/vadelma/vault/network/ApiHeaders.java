package com.vadelma.vault.network;

/** The lowercase names of the headers that tie a request to its response and to its time. */
public final class ApiHeaders {
  /** A value that is unique for each attempt. A gateway copies it to the response. */
  public static final String REQUEST_ID = "vadelma-request-id";

  /** In a response, the time of the gateways' shared clock, as {@code CLOCK_ID-MILLIS}. */
  public static final String CLUSTER_TIME = "vadelma-time";

  /** In a keyed write, the {@link #CLUSTER_TIME} of its first attempt. */
  public static final String START_TIME = "vadelma-start-time";

  /** The time after its {@link #START_TIME} at which a write expires. */
  public static final long MAX_WRITE_AGE_MILLIS = 240_000;

  /** Makes a POST, which proxies do not repeat, a PUT or a DELETE. */
  public static final String METHOD = "vadelma-method";

  /** With the value {@code true}, asks for an {@link #ABSENCE_ETAG} in the 404 of a HEAD. */
  public static final String WATCH_ABSENCE = "vadelma-watch-absence";

  /** An ETag that matches a store's {@code If-Match} until the absent record is written. */
  public static final String ABSENCE_ETAG = "vadelma-absence-etag";

  /** With the value {@link #BULK_PRIORITY}, makes a request wait behind interactive ones. */
  public static final String PRIORITY = "vadelma-priority";

  public static final String BULK_PRIORITY = "bulk";

  private ApiHeaders() {}
}
