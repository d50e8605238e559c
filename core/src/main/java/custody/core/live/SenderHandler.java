package custody.core.live;

import com.google.protobuf.TextFormat;
import custody.api.Caller;
import custody.api.QueryJobReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobReply;
import custody.api.SenderGrant;
import custody.api.SetSenderReply;
import custody.api.SetSenderRequest;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.Restoration;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.List;
import java.util.function.Consumer;

/** J6: changes the senders that the zone honours, and holds their calls to that. */
public final class SenderHandler {
  private final Term term;
  private final SinkLinks sink;

  /** By sender and shard, since even a sender with no grant can make calls wait here. */
  private final Allowance<List<Object>> open =
      new Allowance<>(32 << 20, "of this sender's calls are waiting");

  private int withdrawing;

  public SenderHandler(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
  }

  public void onRequest(SetSenderRequest request, Answer answer) {
    SenderGrant grant = request.getGrant();
    ZoneState zone = term.state();
    if (zone.trust().site(Inputs.name("the issuer", grant.getIssuer())) == null) {
      throw Refused.notFound("%s knows no site %s".formatted(zone.name(), grant.getIssuer()));
    } else if (!zone.format().has(Feature.SENDERS)) {
      throw Refused.notNow("senders need the zone to be finalized; see `custody finalize --help`");
    } else if (!request.getWithdraw()) {
      zone.routing().checkEveryZoneHas(Feature.SENDERS, "allowing a sender");
    }
    if (!grant.getName().isEmpty()) {
      Inputs.name("the sender's name", grant.getName());
    }
    if (!grant.getKind().isEmpty()) {
      Inputs.name("the kind", grant.getKind());
    }
    Inputs.labels(grant.getLabelsMap());
    // A limit that this release does not know must not be dropped in silence.
    if (!grant.getUnknownFields().asMap().isEmpty()) {
      throw Refused.invalid("the grant has a field that this release does not know");
    }
    List<SenderGrant> before = List.copyOf(zone.senderGrants());
    term.commit(
        Command.newBuilder().setSetSender(request),
        answer,
        () ->
            Reply.newBuilder()
                .setSetSender(
                    SetSenderReply.newBuilder().setChanged(!before.equals(zone.senderGrants()))));
  }

  /**
   * Goes on with a send or a query, if the caller may make it. A deposed leader could honour a
   * grant that has been withdrawn, and passes no barrier.
   */
  public void ifAllowed(Caller caller, Request request, Answer answer, Consumer<Answer> serve) {
    if (caller.role() != Caller.Role.SENDER) {
      serve.accept(answer);
      return;
    }
    String id =
        Inputs.name(
            "the job's id",
            request.hasQueryJob()
                ? request.getQueryJob().getJob()
                : request.getSendToJob().getJob());
    Answer counted =
        open.take(List.of(caller, sink.shards().indexOf(id)), request.getSerializedSize(), answer);
    term.barriers()
        .after(
            counted,
            () -> {
              ZoneJob job = term.state().jobs().findActive(id);
              if (job == null || job.standing() != JobRow.Standing.HELD) {
                counted.send(notHere(request));
                return;
              } else if (!sink.of(id).hasCompared()) {
                // It may be running on a backup, from before the sender was withdrawn.
                throw Refused.unavailable(Restoration.notCompared(term.state().name()));
              }
              Refused objection = term.state().senders().objection(caller, job);
              if (objection != null) {
                throw objection;
              }
              serve.accept(counted);
            });
  }

  /** A restored zone withdraws every sender, so that its recovery brings none of them back. */
  public void tick() {
    ZoneState zone = term.state();
    if (withdrawing > 0 || !zone.restoration().isLogged() || !zone.senders().areFromBackup()) {
      return;
    }
    for (SenderGrant grant : zone.senderGrants()) {
      term.host()
          .note(
              "Withdrawing a grant from the backup: "
                  + TextFormat.printer().emittingSingleLine(true).printToString(grant));
      withdrawing++;
      var withdrawal = SetSenderRequest.newBuilder().setGrant(grant).setWithdraw(true);
      term.proposals().submit(Command.newBuilder().setSetSender(withdrawal), _ -> withdrawing--);
    }
  }

  /** Whatever the grants, since the job may have left, and its new zone decides. */
  private static Reply.Builder notHere(Request request) {
    return request.hasQueryJob()
        ? Reply.newBuilder().setQueryJob(QueryJobReply.getDefaultInstance())
        : Reply.newBuilder().setSendToJob(SendToJobReply.getDefaultInstance());
  }
}
