package custody.core.leader;

import static com.google.common.base.Preconditions.checkState;

import custody.api.Caller;
import custody.api.CloseReply;
import custody.api.CloseRequest;
import custody.api.DrainInfo;
import custody.api.Federation;
import custody.api.Policy;
import custody.api.ReopenReply;
import custody.api.ReopenRequest;
import custody.api.Reply;
import custody.api.SetPolicyReply;
import custody.api.SetPolicyRequest;
import custody.api.SetRosterReply;
import custody.api.SetRosterRequest;
import custody.api.SetSiteReply;
import custody.api.SetSiteRequest;
import custody.api.SetStandbysReply;
import custody.api.SetStandbysRequest;
import custody.api.UpdateDrainRequest;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.drains.DrainHandler;
import custody.core.log.Command;
import custody.core.moves.Arrivals;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Queries;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.zone.Governance;
import custody.core.zone.Restoration;
import custody.core.zone.Rules;
import custody.core.zone.ZoneState;
import custody.lineage.StandbyNote;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers operators' requests to change the zone itself. */
record GovernanceHandler(
    Term term,
    Queries queries,
    Arrivals arrivals,
    DrainHandler drains,
    SinkLinks sink,
    RestoreCheck restores) {
  private static final int MAX_SITE_BYTES = 64 << 10;

  /** A change that comes just after a cold start waits this long for the other sites. */
  private static final int COMPARISON_WAIT_MS = 4000;

  /** Logs what the replica's configuration says and the log does not, and then opens the zone. */
  void found(Federation federation, String roster, Runnable open) {
    if (term.state().pieces().isUnfinished()) {
      term.proposals().submit(term.state().pieces().abandon());
    }
    var commands = new ArrayList<Command.Builder>();
    term.state()
        .trust()
        .newsIn(federation)
        .forEach(site -> commands.add(Command.newBuilder().setLearnSite(site)));
    if (!term.state().isFounded()) {
      checkState(
          !roster.isEmpty(),
          "this replica has no data and no roster: run `custody keys renew-tls %s`, and copy its directory here",
          term.state().name());
      commands.add(Command.newBuilder().setSetRoster(roster));
    }
    if (commands.isEmpty()) {
      open.run();
      return;
    }
    Command.Builder last = commands.removeLast();
    commands.forEach(term.proposals()::submit);
    term.proposals()
        .submit(
            last,
            applied -> {
              if (!term.state().isFounded()) {
                applied.check();
              }
              open.run();
            });
  }

  void setPolicy(Caller caller, SetPolicyRequest request, Answer answer) {
    if (!request.hasPolicy()) {
      throw Refused.invalid(
          "the request has no policy; send all three rules, each empty to allow every job");
    }
    Policy asked = request.getPolicy().toBuilder().setRequestedBy(caller.toString()).build();
    Rules.check("enter", asked.getEnter());
    Rules.check("leave", asked.getLeave());
    Rules.check("stay", asked.getStay());
    if (request.getDryRun()) {
      term.barriers().after(answer, () -> preview(caller, asked, answer));
      return;
    }
    SetPolicyRequest change = request.toBuilder().setPolicy(asked).build();
    changeIfSound("policy", answer, () -> countAndReplace(caller, change, answer));
  }

  /** Z2: a change that a backup confirmed would be lost when the true disks are put back. */
  void changeIfSound(String what, Answer answer, Runnable change) {
    boolean isNew = isNew();
    awaitOtherSites(
        this::hasComparedWithAShard,
        () ->
            answer.attempt(() -> {
              requireSound(what, isNew);
              change.run();
            }));
  }

  private void requireSound(String what, boolean isNew) {
    Restoration restoration = term.state().restoration();
    if (restoration.isRestored() && !restoration.hasNewKeys()) {
      throw restoration.refusal("its %s cannot be changed".formatted(what));
    } else if (!isNew && !hasComparedWithAShard()) {
      throw Refused.unavailable(
          "%s has not heard from the sink since it restarted, and may be running on a backup; set the %s again once it has"
              .formatted(term.state().name(), what));
    }
  }

  private void awaitOtherSites(BooleanSupplier haveAnswered, Runnable action) {
    long deadlineMs = term.nowMs() + COMPARISON_WAIT_MS;
    restores.once(() -> haveAnswered.getAsBoolean() || term.nowMs() >= deadlineMs, action);
  }

  private boolean hasComparedWithAShard() {
    return sink.all().stream().anyMatch(SinkLink::hasCompared);
  }

  /**
   * Whether no shard has ever served the zone, and its tree has no record. Such a zone needs its
   * rules before the sink knows it, and so before it can compare.
   */
  private boolean isNew() {
    ZoneState zone = term.state();
    return sink.all().stream().allMatch(shard -> shard.mark().getPosition() == 0)
        && zone.archive().tree().size()
            == zone.archive().rostersOf(zone.name()).size() + zone.archive().standbyNotes().size();
  }

  private void countAndReplace(Caller caller, SetPolicyRequest change, Answer answer) {
    Policy asked = change.getPolicy();
    if (asked.getStay().isEmpty() || asked.getStay().equals(term.state().policy().getStay())) {
      replace(change, 0, answer);
    } else {
      queries.count(
          caller,
          Governance.eviction(asked).build(),
          answer,
          (outOfPlace, to) -> replace(change, outOfPlace.getTotal(), to));
    }
  }

  private void replace(SetPolicyRequest change, long outOfPlace, Answer answer) {
    // Winding up logs names, which a change that is going to be refused must not leave behind.
    String ended = isStale(change) ? "" : evictionEndedBy(change);
    drains.windUp(ended, answer, to -> adoptInTurn(change, outOfPlace, to));
  }

  private boolean isStale(SetPolicyRequest change) {
    return change.hasIfVersion() && change.getIfVersion() != term.state().policy().getVersion();
  }

  /** Its id, or "". */
  private String evictionEndedBy(SetPolicyRequest change) {
    Policy old = term.state().policy();
    DrainInfo eviction = term.state().drains().evictionFor(old);
    boolean isKept = change.getPolicy().getStay().equals(old.getStay());
    return eviction == null || isKept ? "" : eviction.getPlan().getId();
  }

  private void adoptInTurn(SetPolicyRequest change, long outOfPlace, Answer answer) {
    arrivals.whileHeld(resume -> {
      var held =
          answer.through(reply -> {
            resume.run();
            answer.caller().accept(reply);
          });
      held.attempt(() -> adopt(change, outOfPlace, held));
    });
  }

  /** An entry has just been applied, so the policy in force is the one that this leader sees. */
  private void adopt(SetPolicyRequest request, long outOfPlace, Answer answer) {
    Policy old = term.state().policy();
    Policy asked = request.getPolicy();
    Command.Builder newPace = newPace(request);
    if (asked.getEnter().equals(old.getEnter())
        && asked.getLeave().equals(old.getLeave())
        && asked.getStay().equals(old.getStay())) {
      if (newPace == null) {
        answer.send(policyInForce());
      } else {
        term.commit(newPace, answer, this::policyInForce);
      }
    } else if (isStale(request)) {
      throw Refused.notNow(
          "the policy is now version " + old.getVersion() + "; read it and try again");
    } else if (drains.mayRestart(evictionEndedBy(request))) {
      term.logged().after(() -> answer.attempt(() -> adopt(request, outOfPlace, answer)));
    } else {
      Command.Builder adoption = term.decide().policy(request, outOfPlace);
      drains.logLeftJobs(evictionEndedBy(request));
      term.commit(adoption, answer, this::policyInForce);
      if (newPace != null) {
        term.proposals().submit(newPace);
      }
    }
  }

  private Reply.Builder policyInForce() {
    Policy policy = term.state().policy();
    String eviction = Governance.eviction(policy).getId();
    var reply = SetPolicyReply.newBuilder().setPolicy(policy);
    return Reply.newBuilder()
        .setSetPolicy(
            term.state().drains().find(eviction) == null ? reply : reply.setDrain(eviction));
  }

  /** A rule that is set again keeps its eviction, which takes the pace that is asked for. */
  private Command.@Nullable Builder newPace(SetPolicyRequest request) {
    DrainInfo eviction = term.state().drains().evictionFor(request.getPolicy());
    if (eviction == null || request.getEvictPerMinute() == 0) {
      return null;
    }
    var pace = UpdateDrainRequest.newBuilder().setId(eviction.getPlan().getId());
    return Command.newBuilder().setUpdateDrain(pace.setPerMinute(request.getEvictPerMinute()));
  }

  private void preview(Caller caller, Policy asked, Answer answer) {
    Policy policy = asked.toBuilder().setVersion(term.state().policy().getVersion() + 1).build();
    var reply = SetPolicyReply.newBuilder().setPolicy(policy);
    if (policy.getStay().isEmpty()) {
      answer.send(Reply.newBuilder().setSetPolicy(reply));
      return;
    }
    queries.tryPolicy(
        caller,
        Governance.eviction(policy).build(),
        policy,
        answer,
        preview -> Reply.newBuilder().setSetPolicy(reply.setPreview(preview)));
  }

  void reopen(Answer answer) {
    term.commit(
        Command.newBuilder().setReopen(ReopenRequest.getDefaultInstance()),
        answer,
        () -> Reply.newBuilder().setReopen(ReopenReply.getDefaultInstance()));
  }

  void setRoster(SetRosterRequest request, Answer answer) {
    Inputs.atMost("the roster", request.getSerializedSize(), MAX_SITE_BYTES, "bytes");
    boolean isNewer = term.state().trust().isNewer(term.state().name(), request.getRoster());
    if (request.getAcceptRisk() || !isNewer) {
      if (isNewer && term.state().format().has(Feature.STAGED_ROTATION)) {
        long forced = term.state().restoration().forcedRoster();
        long next = forced > 0 ? forced : term.state().roster().version() + 1;
        term.proposals().submit(Command.newBuilder().setNoteForcedRoster(next));
      }
      install(request, answer);
      return;
    }
    awaitOtherSites(
        () -> uncomparedSites().isEmpty(),
        () -> term.barriers().after(answer, () -> installIfSound(request, answer)));
  }

  /** Z2: new keys on a backup would condemn the true disks, and void any proof with no tag. */
  private void installIfSound(SetRosterRequest request, Answer answer) {
    String zone = term.state().name();
    String force =
        "`custody keys rotate-signing %s --accept-risk`, with any --revoke that you gave"
            .formatted(zone);
    if (term.state().restoration().isRestored()) {
      throw term.state()
          .restoration()
          .refusal("new keys would make its true disks useless; if those are lost, run " + force);
    } else if (!uncomparedSites().isEmpty()) {
      throw Refused.notNow(
          "%s has not heard from %s since it restarted, and new keys could hide a restore from a backup; try again once it has, or run %s"
              .formatted(zone, String.join(", ", uncomparedSites()), force));
    }
    install(request, answer);
  }

  private List<String> uncomparedSites() {
    Stream<String> shards =
        sink.all().stream()
            .filter(link -> !link.hasCompared())
            .map(link -> sink.shards().sites().get(link.shard()));
    return Stream.concat(shards, restores.uncomparedZones().stream()).toList();
  }

  private void install(SetRosterRequest request, Answer answer) {
    term.commit(
        Command.newBuilder().setSetRoster(request.getRoster()),
        answer,
        () ->
            Reply.newBuilder()
                .setSetRoster(
                    SetRosterReply.newBuilder()
                        .setVersion(term.state().roster().version())
                        .setLatestTimeMs(
                            Math.max(term.state().latestTimeMs(), sink.latestRecordMs()))));
  }

  void setStandbys(SetStandbysRequest request, Answer answer) {
    Inputs.atMost("the standby note", request.getSerializedSize(), MAX_SITE_BYTES, "bytes");
    String zone = term.state().name();
    boolean namesAny =
        !term.state().trust().openStandbyNote(zone, request.getNote()).standbys().isEmpty();
    // The news of a zone that was finalized a moment ago may be on its way.
    awaitOtherSites(
        () -> !namesAny || term.state().routing().zonesLacking(Feature.TAKEOVERS).isEmpty(),
        () -> term.barriers().after(answer, () -> logStandbys(request, namesAny, answer)));
  }

  private void logStandbys(SetStandbysRequest request, boolean namesAny, Answer answer) {
    String zone = term.state().name();
    if (!term.state().format().has(Feature.STANDBYS)) {
      throw Refused.notNow(
          "%1$s cannot name standbys until it is finalized; run `custody finalize %1$s`"
              .formatted(zone));
    } else if (namesAny) {
      term.state().routing().checkEveryZoneHas(Feature.TAKEOVERS, "naming a standby");
    }
    requireUnusedVersion(request.getNote());
    term.commit(
        Command.newBuilder()
            .setSetStandbys(request.getNote())
            .setSinkTimeMs(term.state().format().has(Feature.SECOND_DATES) ? sink.dateMs() : 0),
        answer,
        () ->
            Reply.newBuilder()
                .setSetStandbys(
                    SetStandbysReply.newBuilder()
                        .setVersion(term.state().trust().standbyNoteVersion(zone))));
  }

  /** A restored zone may have forgotten a note, and no site takes a second one of its version. */
  private void requireUnusedVersion(String note) {
    if (note.equals(term.state().standbyNote())) {
      return;
    }
    long version = StandbyNote.unchecked(note).version();
    long own = term.state().trust().standbyNoteVersion(term.state().name());
    for (SinkLink shard : sink.all()) {
      if (shard.standbyNoteVersion() < 0 && term.state().restoration().isRestored()) {
        throw Refused.unavailable("the zone has not heard from the sink; see `custody status`");
      } else if (version > own && shard.standbyNoteVersion() >= version) {
        throw Refused.notNow(
            "the sink has standby note %d, which this zone had forgotten. Run this again"
                .formatted(shard.standbyNoteVersion()));
      }
    }
  }

  void setSite(SetSiteRequest request, Answer answer) {
    Inputs.atMost("the site", request.getSerializedSize(), MAX_SITE_BYTES, "bytes");
    term.commit(
        Command.newBuilder().setLearnSite(request.getSite()),
        answer,
        () -> Reply.newBuilder().setSetSite(SetSiteReply.getDefaultInstance()));
  }

  void close(Answer answer) {
    term.commit(
        Command.newBuilder().setClose(CloseRequest.getDefaultInstance()),
        answer,
        () -> Reply.newBuilder().setClose(CloseReply.getDefaultInstance()));
  }
}
