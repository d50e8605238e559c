package custody.server;

import static java.util.Objects.requireNonNull;

import custody.api.Caller;
import custody.api.Member;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.Site;
import custody.core.Access;
import custody.core.Answer;
import custody.core.Leader;
import custody.core.Refused;
import custody.lineage.Descriptions;
import custody.replication.Replica;
import custody.transport.Addresses;
import custody.transport.FederationFile;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the Raft group match the site's logged description, for one term. Used on the loop. */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int TICKS_BETWEEN_CHECKS = 20;

  private final String site;
  private final Replica replica;
  private final Machine machine;
  private final SiteWaiters waiting = new SiteWaiters();
  private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
  private Map<Integer, String> target = Map.of();
  private int ticks;

  Membership(String site, Replica replica, Machine machine) {
    this.site = site;
    this.replica = replica;
    this.machine = machine;
  }

  /** As Raft knows the replicas, which never changes. {@link #present} says where they are. */
  static Map<Integer, String> addresses(Site site) {
    return site.getReplicasList().stream()
        .collect(Collectors.toMap(Member::getNumber, Addresses::first));
  }

  /** Where a replica listens now. A newcomer may have joined at the address that it once left. */
  static String present(Site site, int number, String address) {
    return Descriptions.located(site)
        .filter(member -> member.getNumber() == number && Addresses.first(member).equals(address))
        .map(Member::getAddress)
        .findFirst()
        .orElse(address);
  }

  /** The site's own description is acknowledged only once its replicas are the ones listed. */
  void setSite(Leader leader, Caller caller, Request request, Answer answer) {
    Site described = request.getSetSite().getSite();
    answer.attempt(() -> {
      Access.checkSetSite(site, caller, described);
      leader.onRequest(
          caller,
          request.toBuilder()
              .setSetSite(SetSiteRequest.newBuilder().setSite(toLog(described)))
              .build(),
          answer.through(result -> {
            if (result.hasRefusal() || !described.getName().equals(site)) {
              answer.caller().accept(result);
            } else {
              waiting.add(described.getVersion(), answer);
            }
          }));
    });
  }

  private Site toLog(Site described) {
    if (!described.getWrittenOff()) {
      check(described);
    }
    machine.trust().checkOffered(described);
    return described.getWrittenOff()
        ? requireNonNull(machine.trust().site(described.getName()))
        : described;
  }

  private static void check(Site described) {
    try {
      FederationFile.check(described);
    } catch (IllegalArgumentException e) {
      throw Refused.invalid(String.valueOf(e.getMessage()));
    }
  }

  void tick() {
    Site own = machine.trust().site(site);
    if (++ticks % TICKS_BETWEEN_CHECKS != 0 || own == null) {
      return;
    }
    Future.State state = change.state();
    // Raft is asked even if its voters are right, since an earlier leader may have left a learner.
    if (!addresses(own).equals(target) || state == Future.State.FAILED) {
      target = addresses(own);
      change =
          replica
              .changeMembers(target)
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  LOG.warn("The replicas cannot be changed yet: {}", failure.getMessage());
                }
              });
    } else if (state == Future.State.SUCCESS) {
      waiting.acknowledgeAll();
    }
  }
}
