package custody.core.zone;

import custody.api.Caller;
import custody.api.Head;
import custody.api.SenderGrant;
import custody.api.SenderGrants;
import custody.api.SetSenderRequest;
import custody.core.Refused;
import custody.lineage.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The senders that the zone honours, and those that a job would lose in another zone. */
public record Senders(ZoneState zone) {
  /** They go into the zone's advert. */
  private static final int MOST_BYTES = 64 << 10;

  /** Why the caller may not send to or query the job, or null. Only senders need a grant. */
  public @Nullable Refused objection(Caller caller, ZoneJob job) {
    if (caller.role() != Caller.Role.SENDER) {
      return null;
    } else if (areFromBackup()) {
      return zone.restoration().refusal("it honours no sender");
    }
    return honours(caller, job)
        ? null
        : Refused.denied(
            "%s may not send to or query %s in %s; that zone's operator can run `custody sender allow %s/%s`"
                .formatted(caller, job.id, zone.name(), caller.site(), caller.name()));
  }

  /** Whether any grant may have been withdrawn since. Until it has new keys, none can be added. */
  public boolean areFromBackup() {
    return zone.restoration().isRestored() && !zone.restoration().hasNewKeys();
  }

  private boolean honours(Caller sender, ZoneJob job) {
    return SenderGrants.allow(
        zone.senderGrants(),
        SenderGrants.of(sender.site(), sender.name(), job.kind, Labels.decode(job.labels)));
  }

  /** A sender that may reach the job in the one zone and not in the other, if there is one. */
  public Optional<String> lockedOut(Head job, String from, String to) {
    if (grantsOf(from).isEmpty()) {
      return Optional.empty();
    }
    Map<String, String> labels = Labels.decode(job.getLabels());
    return firstLacking(
        to,
        grantsOf(from).stream()
            .filter(it -> SenderGrants.covers(it, job.getKind(), labels))
            .map(it -> SenderGrants.of(it.getIssuer(), it.getName(), job.getKind(), labels)));
  }

  /** The same for any job that this zone could hold. */
  public Optional<String> lockedOutBy(String other) {
    return firstLacking(other, zone.senderGrants().stream());
  }

  /** Every site refuses the certificates of a zone that is written off. */
  private Optional<String> firstLacking(String other, Stream<SenderGrant> needed) {
    return needed
        .filter(it ->
            !zone.trust().isWrittenOff(it.getIssuer()) && !SenderGrants.allow(grantsOf(other), it))
        .findFirst()
        .map(SenderGrants::holderOf);
  }

  private List<SenderGrant> grantsOf(String name) {
    return name.equals(zone.name())
        ? zone.senderGrants()
        : zone.peers().get(name).getAdvert().getSendersList();
  }

  void apply(SetSenderRequest change) {
    SenderGrant grant = change.getGrant();
    var next = new ArrayList<>(zone.senderGrants());
    if (change.getWithdraw()) {
      next.removeIf(
          it -> it.getIssuer().equals(grant.getIssuer()) && it.getName().equals(grant.getName()));
    } else if (!next.contains(grant)) {
      next.add(grant);
    }
    if (next.stream().mapToInt(SenderGrant::getSerializedSize).sum() > MOST_BYTES) {
      throw Refused.notNow(
          "a zone's grants may take 64 KiB; withdraw some, or allow all of an issuer's senders in one");
    } else if (!next.equals(zone.senderGrants())) {
      zone.readvertise().clearSenders().addAllSenders(next);
    }
  }
}
