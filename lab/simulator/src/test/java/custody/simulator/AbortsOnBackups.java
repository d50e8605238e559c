package custody.simulator;

import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.core.Committed;
import custody.core.log.Command;
import custody.core.log.SettleJobs;
import custody.lineage.HashedRecord;
import java.util.List;

/** Z6: stands in for zones of 0.4.1, which signed Aborts on backups and returned jobs by them. */
record AbortsOnBackups(Script script) {
  /** What z2 would answer to z1's Seal. */
  Bundle sign() {
    var forger = new Forger("z2", script.z2.keys);
    CustodyRecord.Builder abort =
        forger.after(script.z1.view().head(Script.JOB), RecordType.ABORT).setPeer("z1");
    script.world.lineages.onCommitted(HashedRecord.of(abort.build()));
    Bundle.Builder marked = forger.certify(abort).toBuilder();
    marked.getCertificateBuilder().setByRestoredZone(true);
    return marked.build();
  }

  /**
   * Has z2 admit the job unheard, and abort it on a backup. Returns how to put z2's true disks
   * back, once z1 has written its Return.
   */
  Runnable afterAnUnheardAdmit() {
    SimulatedZone z1 = script.z1;
    SimulatedZone z2 = script.z2;
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("later", "eu").await();
    Network.Tap admit =
        script.network.hold(it -> it.from().equals("z2") && (it.isVerdict() || it.isAdvance()));
    z1.operator.move(Script.JOB, "z2");
    script.until(() -> Script.holds(z2));
    Runnable putTrueDisksBack = z2.restoreByMistake(backup);
    admit.remove();
    script.until(() -> z2.view().isRestored());

    var settle = SettleJobs.newBuilder().setVerdicts(sign()).putWorkers(0, Script.worker(z1).id);
    z1.depose().loop().kill();
    z1.commit(
        Committed.entry(
            World.START_OF_TIME_MS + script.world.time.nowMs(),
            List.of(Command.newBuilder().setSettle(settle).build())),
        z1.restart(z1.store().rows()));
    z1.elect();
    return putTrueDisksBack;
  }
}
