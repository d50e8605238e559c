package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import custody.api.Advanced;
import custody.api.Advert;
import custody.api.Certificate;
import custody.api.DrainPlan;
import custody.api.Envelopes;
import custody.api.Head;
import custody.api.MoveReply.Outcome;
import custody.api.Policy;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Inputs;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Refused;
import custody.core.Store;
import custody.core.Trust;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.core.rows.TrustRow;
import custody.core.rows.ZoneRow;
import custody.lineage.Hashes;
import custody.lineage.Labels;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A zone's state machine. Every replica applies the same entries and so writes the same records.
 * Each command is validated here, whatever its proposer checked, and so is foreign evidence (R9).
 */
public final class ZoneState {
  private final String name;
  private final Store store;
  private final ZoneRow.Builder row;
  private final Trust trust;
  private final Archive archive;
  private final Jobs jobs;
  private final Transfers transfers;
  private final Workforce workers;
  private final Peers peers;
  private final Drains drains;
  private final Rules rules = new Rules();

  public ZoneState(String name, Store store) {
    this.name = name;
    this.store = store;
    ZoneRow stored =
        Objects.requireNonNullElse(
            store.get(Keys.ZONE, ZoneRow.parser()), ZoneRow.getDefaultInstance());
    var sites = new ArrayList<TrustRow>();
    store.forEach(Key.of(Keys.TRUST), TrustRow.parser(), (_, site) -> sites.add(site));
    row = stored.toBuilder();
    trust = new Trust(sites, site -> store.put(Key.of(Keys.TRUST, site.getSite().getName()), site));
    archive = new Archive(store, stored);
    jobs = new Jobs(store);
    transfers = new Transfers(store);
    workers = new Workforce(stored.getWorkersList());
    peers = new Peers(store);
    drains = new Drains(store);
  }

  /** Returns each command's result. */
  public List<Applied> apply(Committed entry, Changes changes) {
    var scribe = new Scribe(this, entry.timeMs(), changes);
    var results = new ArrayList<Applied>(entry.commands().size());
    for (Command command : entry.commands()) {
      try {
        results.add(apply(command, entry, scribe));
      } catch (Refused refused) {
        results.add(new Applied(refused, List.of()));
      }
    }
    archive.flush();
    row.setTreeSize(archive.tree().size()).setCopies(archive.copies());
    store.put(Keys.ZONE, row.clearWorkers().addAllWorkers(workers.all()).build());
    return results;
  }

  private Applied apply(Command command, Committed entry, Scribe scribe) {
    var holder = new Holder(this, scribe);
    var sender = new Sender(this, scribe);
    var governance = new Governance(this, entry.timeMs());
    switch (command.getCommandCase()) {
      case RECEIVE -> {
        Envelopes envelopes = command.getReceive();
        governance.learnRoster(
            envelopes.getSeals().getCertificate().getZone(), envelopes.getRoster());
        OpenBundle seals = certified(entry.opened(envelopes.getSeals()));
        List<OpenBundle> carried =
            envelopes.getUnconfirmedList().stream()
                .flatMap(bundle -> Stream.ofNullable(entry.opened(bundle)))
                .toList();
        return new Applied(
            null, new Receiver(this, scribe, carried).receive(seals, envelopes.getParcelsList()));
      }
      case CREATE -> {
        return new Applied(null, holder.create(command.getCreate()));
      }
      case SEAL -> sender.seal(command.getSeal());
      case SETTLE -> sender.settle(certified(entry.opened(command.getSettle())));
      case RECLAIM -> sender.reclaim(command.getReclaim());
      case CONFIRM -> command.getConfirm().getJobsList().forEach(this::confirm);
      case ASSIGN -> holder.assign(command.getAssign());
      case CHECKPOINT -> holder.checkpoint(command.getCheckpoint());
      case RETIRE -> holder.retire(command.getRetire());
      case JOIN_WORKER -> workers.join(command.getJoinWorker());
      case DROP_WORKER -> workers.drop(command.getDropWorker());
      case SET_POLICY -> governance.setPolicy(command.getSetPolicy());
      case START_DRAIN -> governance.startDrain(command.getStartDrain());
      case UPDATE_DRAIN -> drains.update(command.getUpdateDrain(), entry.timeMs());
      case LEAVE_BEHIND -> drains.leaveBehind(command.getLeaveBehind(), entry.timeMs());
      case REOPEN -> governance.reopen();
      case LEARN_SITE -> governance.learnSite(command.getLearnSite());
      case SET_ROSTER -> governance.setRoster(command.getSetRoster());
      case LEARN_ADVERT -> governance.learnAdvert(command.getLearnAdvert());
      case WITNESS -> {
        if (trust.certifies(command.getWitness().getCertificate())) {
          peers.witness(command.getWitness(), entry.timeMs());
        }
      }
      case SINK_CALL, LEDGER_MARK, COMMAND_NOT_SET ->
          throw new IllegalStateException(
              "the zone's log holds an unknown command; run a newer release");
    }
    return Applied.OK;
  }

  private OpenBundle certified(@Nullable OpenBundle bundle) {
    if (bundle == null || !trust.certifies(bundle.bundle().getCertificate())) {
      throw Refused.invalid("the records are not certified");
    }
    return bundle;
  }

  private void confirm(Advanced answer) {
    JobRow job = jobs.get(answer.getJob());
    if (job.getUnconfirmedCount() > 0) {
      jobs.put(answer.getJob(), Confirmations.after(job, answer));
    }
  }

  /** Why the job may not be sealed to a known zone, by this zone's policy and that one's advert. */
  public @Nullable Obstacle obstacle(Head job, String to) {
    return obstacle(job, to, policy());
  }

  /** The same, if this zone had that policy. */
  public @Nullable Obstacle obstacle(Head job, String to, Policy own) {
    if (to.equals(name)) {
      return new Obstacle(Outcome.ALREADY_THERE, "");
    }
    Advert advert = peers.get(to).getAdvert();
    String objection = rules.objectionToExit(own, job, name, to);
    if (objection == null) {
      objection = rules.objectionToEntry(advert.getPolicy(), job, name, to);
    }
    if (objection != null) {
      return new Obstacle(Outcome.FORBIDDEN, objection);
    }
    return advert.getClosed() ? new Obstacle(Outcome.DESTINATION_CLOSED, closedMessage(to)) : null;
  }

  /** Throws {@link Refused} if the zone would not hold this new job. */
  public void checkMayCreate(CreateJob job) {
    if (isClosed()) {
      throw Refused.notNow(closedMessage(name) + "; reopen it, or create the job in another zone");
    }
    Head head = Head.newBuilder().setKind(job.getKind()).setLabels(job.getLabels()).build();
    String objection = rules.objectionToStay(policy(), head, name);
    if (objection != null) {
      throw Refused.notNow(objection + "; create the job in a zone that may hold it");
    }
  }

  /** Throws {@link Refused} unless the name is that of a zone in the federation. */
  public void checkZone(String zone) {
    if (!trust.isZone(Inputs.name("a zone's name", zone))) {
      throw Refused.notFound(
          "%s knows no zone %s; it knows %s"
              .formatted(name, zone, String.join(", ", otherZones())));
    }
  }

  public List<String> otherZones() {
    return trust.sites().stream()
        .map(Site::getName)
        .filter(site -> trust.isZone(site) && !site.equals(name))
        .toList();
  }

  /** Where a drain may send jobs. Throws {@link Refused} if its list is wrong. */
  public List<String> destinations(DrainPlan plan) {
    plan.getToList().forEach(this::checkZone);
    if (plan.getToList().contains(name)) {
      throw Refused.invalid(name + " cannot be drained into itself; list other zones");
    }
    return plan.getToCount() == 0 ? otherZones() : plan.getToList().stream().distinct().toList();
  }

  /** Which jobs a drain takes. */
  public Predicate<Head> selector(DrainPlan plan) {
    Predicate<Head> labelled = labelled(plan.getLabelsMap());
    return job ->
        labelled.test(job)
            && (plan.getUnless().isEmpty() || !rules.allows(plan.getUnless(), job, name, name));
  }

  /** Which jobs carry all of these labels. */
  public static Predicate<Head> labelled(Map<String, String> labels) {
    var answers = new Lru<String, Boolean>(256);
    return job ->
        labels.isEmpty()
            || answers.get(
                job.getLabels(),
                text -> Labels.decode(text).entrySet().containsAll(labels.entrySet()));
  }

  public Advert advert() {
    return Advert.newBuilder()
        .setVersion(advertVersion())
        .setSite(Objects.requireNonNull(trust.site(name)))
        .setRoster(roster().note())
        .setPolicy(policy())
        .setClosed(isClosed())
        .build();
  }

  /** The roster that signed a certificate which this zone made or keeps. */
  public @Nullable String rosterOf(Certificate certificate) {
    StringValue note =
        store.get(
            Key.of(Keys.ROSTERS, certificate.getZone(), certificate.getRosterVersion()),
            StringValue.parser());
    return note == null ? null : note.getValue();
  }

  /** Whether the zone's first leader has logged its roster. */
  public boolean isFounded() {
    return trust.roster(name) != null;
  }

  public Roster roster() {
    return Objects.requireNonNull(trust.roster(name));
  }

  public String name() {
    return name;
  }

  public Policy policy() {
    return row.getPolicy();
  }

  public boolean isClosed() {
    return row.getClosed();
  }

  public long advertVersion() {
    return row.getAdvertVersion();
  }

  public Trust trust() {
    return trust;
  }

  public Archive archive() {
    return archive;
  }

  public Jobs jobs() {
    return jobs;
  }

  public Transfers transfers() {
    return transfers;
  }

  public Workforce workers() {
    return workers;
  }

  public Peers peers() {
    return peers;
  }

  public Drains drains() {
    return drains;
  }

  Rules rules() {
    return rules;
  }

  Store store() {
    return store;
  }

  /** The zone's row, for a change that peers should hear of. */
  ZoneRow.Builder readvertise() {
    return row.setAdvertVersion(row.getAdvertVersion() + 1);
  }

  JobRow held(String job, long epoch) {
    JobRow held = jobs.get(job);
    if (held.getStanding() != JobRow.Standing.HELD || held.getHead().getEpoch() != epoch) {
      throw Refused.notNow("the zone does not hold that epoch");
    }
    return held;
  }

  /** Stores a worker's state, unless the stored one is as far along. */
  Stay newerStay(Stay stay, ByteString state, long step) {
    return step > stay.getStep()
        ? jobs.putState(stay.getArrival(), state, Hashes.sha256(state), step)
        : stay;
  }

  /** The reason in the Abort that answers a reclaim. */
  public static String reclaimedMessage(String sender) {
    return "reclaimed by " + sender;
  }

  static String closedMessage(String zone) {
    return zone + " is closed to arrivals";
  }
}
