package dev.tidemark.rig.command;

import dev.tidemark.rig.audit.Audit;
import dev.tidemark.rig.audit.AuditOptions;
import dev.tidemark.rig.audit.Findings;
import dev.tidemark.tools.OptionalCommand;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description = {
            "Records clients' requests and responses under faults, and checks them against every promise.",
            "Without --dir, --url, --endpoints or --check, it starts a local cluster and injects faults into it."
        },
        defaultValueProvider = AuditOptions.ClusterDefaults.class,
        sortOptions = false,
        abbreviateSynopsis = true)
public final class AuditCommand implements Callable<Integer>, OptionalCommand {
    @Spec
    CommandSpec spec;

    @Mixin
    AuditOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Findings findings = new Audit(options, spec.commandLine().getOut()).runAudit();
        return findings.listViolatedTallies().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
