package com.vadelma.vault.verification;

import com.vadelma.vault.verification.faults.FaultsCommand;
import com.vadelma.vault.verification.faults.HistoryCommand;
import com.vadelma.vault.verification.leakage.LeakageCommand;
import picocli.CommandLine.Command;

/** The parent of the verification suites. */
@Command(
    name = "verify",
    mixinStandardHelpOptions = true,
    description = "Check the promises on a running cluster.",
    subcommands = {FaultsCommand.class, HistoryCommand.class, LeakageCommand.class})
public final class VerifyCommand {}
