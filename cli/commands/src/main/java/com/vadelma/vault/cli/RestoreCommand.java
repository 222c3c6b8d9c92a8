package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.BulkClient;
import com.vadelma.vault.cli.transfer.RestoreStep;
import com.vadelma.vault.cli.transfer.Restorer;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.gateway.audit.AuditQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Undo one credential's writes in a time range, from a backup. Later edits and others' deletes"
          + " stay.",
      "Prints the plan as lines of JSON, and changes nothing without --apply. Exit code 1 means"
          + " that some records cannot be restored, or that the audit log has gaps."
    })
final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "BACKUP",
      description = "The directory of an export that was made before the writes.")
  private Path backup = Path.of("");

  @Option(names = "--apply", description = "Execute the plan after printing it.")
  private boolean apply;

  @Option(
      names = "--accept-audit-gaps",
      description = "Apply although the audit log may lack some writes.")
  private boolean acceptAuditGaps;

  @Mixin private AuditFilterOptions filter = new AuditFilterOptions();
  @Mixin private PrivateKeyOption privateKey = new PrivateKeyOption();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    AuditQuery selection = filter.createQuery(null, null, true);
    if ((selection.caller() == null && selection.credentialId() == null)
        || selection.from() == null) {
      throw new ConfigException(
          "the writes to undo are not selected; give --credential and --from");
    }
    try (var client = new BulkClient(cluster.readClientConfig())) {
      var restorer = new Restorer(client, backup, privateKey.readKeys());
      List<RestoreStep> steps = restorer.planSteps(selection);
      var counts = new EnumMap<RestoreStep.Action, Integer>(RestoreStep.Action.class);
      for (RestoreStep step : steps) {
        StandardStreams.printJsonLine(step);
        counts.merge(step.action(), 1, Integer::sum);
      }
      System.err.println(
          steps.isEmpty()
              ? "no write matches; check the credential and the times with 'vadelma audit search'"
              : "plan: " + counts);
      restorer.listEarlierAuditGaps().forEach(gap -> System.err.println("warning: " + gap));
      restorer.getAuditGaps().forEach(gap -> System.err.println("audit gap: " + gap));
      boolean hasUnrestorableRecords = counts.containsKey(RestoreStep.Action.UNRESTORABLE);
      if (apply) {
        hasUnrestorableRecords |= applySteps(restorer, steps) > 0;
      } else {
        System.err.println("nothing is changed; add --apply to execute the plan");
      }
      boolean hasGaps = !acceptAuditGaps && !restorer.getAuditGaps().isEmpty();
      return hasGaps || hasUnrestorableRecords ? ExitCode.FAILURE : ExitCode.OK;
    }
  }

  /** Returns the number of records that have become unrestorable since the plan. */
  private int applySteps(Restorer restorer, List<RestoreStep> steps) throws IOException {
    if (!acceptAuditGaps && !restorer.getAuditGaps().isEmpty()) {
      throw new ConfigException(
          "nothing is changed, because an edit or erasure within an audit gap would be reverted;"
              + " restore the missing logs, or check the plan and add --accept-audit-gaps");
    }
    List<RestoreStep> skippedSteps = restorer.applySteps(steps);
    int unrestorableCount = 0;
    for (RestoreStep step : skippedSteps) {
      if (step.action() == RestoreStep.Action.UNRESTORABLE) {
        unrestorableCount++;
        StandardStreams.printJsonLine(step);
      } else {
        StandardStreams.printJsonLine(
            new RestoreStep(
                RestoreStep.Action.KEEP, step.id(), step.etag(), "it changed after the plan"));
      }
    }
    System.err.println(
        "the plan is applied; records that changed meanwhile and were kept: "
            + (skippedSteps.size() - unrestorableCount));
    if (unrestorableCount > 0) {
      System.err.println("records that have become unrestorable: " + unrestorableCount);
    }
    return unrestorableCount;
  }
}
