package com.vadelma.vault.cli;

import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ProviderReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ZoneReport;
import com.vadelma.vault.shard.api.EngineStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Renders a {@link ClusterReport} as tables, with the verdict last. */
final class StatusFormat {
  private StatusFormat() {}

  static String formatReport(ClusterReport report) {
    var lines = new ArrayList<String>();
    if (!report.zones().isEmpty()) {
      lines.add(
          formatTable(
              List.of("ZONE", "GATEWAYS UP", "LOSS SURVIVED", "GATEWAYS"),
              report.zones(),
              zone -> listZoneCells(zone, report)));
    }
    lines.add(
        formatTable(
            List.of("GATEWAY", "STATE", "REPLICAS", "LEADS", "CERTIFICATE EXPIRES", "VERSION"),
            report.gateways(),
            StatusFormat::listGatewayCells));
    if (!report.workers().isEmpty()) {
      lines.add(
          formatTable(
              List.of("WORKER", "STATE", "JOBS", "FINISHED", "CERTIFICATE EXPIRES", "VERSION"),
              report.workers(),
              StatusFormat::listWorkerCells));
    }
    lines.add(
        formatTable(
            List.of("SHARD", "STATE", "LEADER", "REPLICAS", "RECORDS", "BYTES", "REPAIR", "JOBS"),
            report.shards(),
            StatusFormat::listShardCells));
    lines.add(
        formatTable(
            List.of("PROVIDER", "STATE", "NODES UP", "LAYOUT"),
            report.providers(),
            provider -> listProviderCells(provider, report.nodes())));
    lines.add(
        formatTable(
            List.of(
                "NODE",
                "STATE",
                "PROVIDER",
                "EXTENTS",
                "USED MIB",
                "SPARE MIB",
                "CERTIFICATE EXPIRES",
                "VERSION"),
            report.nodes(),
            StatusFormat::listNodeCells));
    lines.add(
        report.erasedBefore() == null
            ? "The time up to which deleted records are erased is not known yet."
            : "Records deleted before " + report.erasedBefore() + " have left all providers.");
    if (!report.zones().isEmpty()) {
      lines.add(
          report.survivesZoneLoss()
              ? "The cluster survives the loss of any one zone."
              : "The cluster would not survive the loss of a zone that is marked \"no\".");
    }
    report.splitSteps().forEach(step -> lines.add("Splitting: " + step));
    report.warnings().forEach(warning -> lines.add("Warning: " + warning));
    report.problems().forEach(problem -> lines.add("Problem: " + problem));
    lines.add(
        "The cluster is %s. Redundancy is %s."
            .formatted(
                formatConstant(report.health()),
                report.redundancyComplete() ? "complete" : "incomplete"));
    return String.join("\n", lines);
  }

  private static List<Object> listZoneCells(ZoneReport zone, ClusterReport report) {
    long reachableCount =
        report.gateways().stream()
            .filter(gateway -> gateway.reachable() && zone.gateways().contains(gateway.name()))
            .count();
    return List.of(
        zone.name(),
        reachableCount + "/" + zone.gateways().size(),
        zone.survivesLoss() ? "yes" : "no",
        String.join(",", zone.gateways()));
  }

  private static List<Object> listGatewayCells(GatewayReport gateway) {
    return List.of(
        gateway.name(),
        (gateway.reachable() ? "up" : "down") + formatDrain(gateway.draining(), gateway.drained()),
        gateway.replicaCount(),
        gateway.leaderCount(),
        Objects.toString(gateway.certificateExpiry(), "-"),
        Objects.toString(gateway.version(), "-"));
  }

  private static List<Object> listWorkerCells(ClusterReport.WorkerReport worker) {
    String drain = formatDrain(worker.draining(), worker.drained());
    var status = worker.status();
    return status == null
        ? List.of(worker.name(), "down" + drain, "-", "-", "-", "-")
        : List.of(
            worker.name(),
            "up" + drain,
            status.runningJobCount(),
            status.finishedJobCount(),
            status.certificateExpiry(),
            status.version());
  }

  private static List<Object> listShardCells(ShardReport shard) {
    EngineStatus engine = shard.engine();
    return List.of(
        shard.shard(),
        (shard.refusalCause() == null ? "serving" : formatConstant(shard.refusalCause()))
            + (engine != null && engine.refilling() ? ", refilling" : "")
            + (engine != null && engine.refreshing() ? ", refreshing" : ""),
        Objects.toString(shard.leader(), "-"),
        shard.currentMembers().size() + "/" + shard.members().size(),
        shard.recordCount(),
        shard.liveBytes(),
        shard.repairBacklogExtents(),
        engine == null ? 0 : engine.unfinishedJobs());
  }

  private static List<Object> listProviderCells(ProviderReport provider, List<NodeReport> all) {
    List<NodeReport> nodes =
        all.stream().filter(node -> node.provider() == provider.provider()).toList();
    return List.of(
        provider.provider(),
        provider.available() ? "available" : "unavailable",
        nodes.stream().filter(NodeReport::reachable).count() + "/" + nodes.size(),
        Objects.toString(provider.layout(), "-"));
  }

  private static List<Object> listNodeCells(NodeReport node) {
    return List.of(
        node.name(),
        (node.reachable() ? "up" : "down")
            + formatDrain(node.draining(), node.drained())
            + (node.lowSpace() ? ", low space" : ""),
        node.provider(),
        node.extentCount(),
        formatMib(node.usedBytes()),
        formatMib(node.spareBytes()),
        Objects.toString(node.certificateExpiry(), "-"),
        Objects.toString(node.version(), "-"));
  }

  private static String formatMib(@Nullable Long bytes) {
    return bytes == null ? "-" : Long.toString(bytes >> 20);
  }

  private static String formatDrain(boolean draining, boolean drained) {
    return drained ? ", drained" : draining ? ", draining" : "";
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static <T> String formatTable(
      List<Object> header, List<T> items, Function<T, List<Object>> listCells) {
    var rows = new ArrayList<>(List.of(header));
    items.forEach(item -> rows.add(listCells.apply(item)));
    int[] widths = new int[header.size()];
    for (List<Object> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).toString().length());
      }
    }
    var text = new StringBuilder();
    for (List<Object> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column).toString();
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
