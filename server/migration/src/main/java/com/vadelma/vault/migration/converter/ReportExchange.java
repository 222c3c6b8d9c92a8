package com.vadelma.vault.migration.converter;

import java.io.IOException;
import java.util.List;

/** A barrier of all gateways' conversions. */
public interface ReportExchange {
  /**
   * Returns the reports of all gateways, once each has reached this call.
   *
   * @throws IOException if another gateway's conversion has ended instead
   */
  List<GatewayReport> exchangeReports(List<GatewayReport> localReports) throws IOException;
}
