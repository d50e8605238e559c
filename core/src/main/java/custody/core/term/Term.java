package custody.core.term;

import custody.api.Reply;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.Setting;
import custody.core.Sidework;
import custody.core.log.Command;
import custody.core.workers.WorkerPool;
import custody.core.zone.Applied;
import custody.core.zone.JobNotes;
import custody.core.zone.ZoneState;
import java.util.Map;
import java.util.function.Supplier;

/** What all the parts of one term's leader share. */
public record Term(
    long number,
    ZoneState state,
    ZoneHost host,
    Map<Setting, Integer> settings,
    Proposals<Applied> proposals,
    Barriers barriers,
    Logged logged,
    RuleTime ruleTime,
    Sidework sidework,
    Certifier certifier,
    JobNotes notes,
    JobView jobs,
    WorkerPool pool) {
  public Term {
    state.room().measureBy(host, proposals);
  }

  public Term(long number, ZoneState state, ZoneHost host, Map<Setting, Integer> settings) {
    this(
        number,
        state,
        host,
        settings,
        new Proposals<>(host, state::format, host::lastingSlowdown),
        new JobNotes());
  }

  private Term(
      long number,
      ZoneState state,
      ZoneHost host,
      Map<Setting, Integer> settings,
      Proposals<Applied> proposals,
      JobNotes notes) {
    this(
        number,
        state,
        host,
        settings,
        proposals,
        new Barriers(host),
        new Logged(proposals),
        new RuleTime(host),
        new Sidework(host),
        new Certifier(state, host),
        notes,
        new JobView(state.jobs(), notes, host::monotonicMs),
        new WorkerPool(state, host, proposals, Setting.WORKER_TIMEOUT_MS.in(settings)));
  }

  public Decisions decide() {
    return new Decisions(state, pool);
  }

  public long nowMs() {
    return host.monotonicMs();
  }

  public int setting(Setting setting) {
    return setting.in(settings);
  }

  /** Logs a command, and answers with its refusal or with the result. */
  public void commit(Command.Builder command, Answer answer, Supplier<Reply.Builder> result) {
    if (proposals.isBacklogged()) {
      throw Refused.overloaded("commands are waiting");
    }
    proposals.submit(
        command,
        applied ->
            answer.sendResultOf(() -> {
              applied.check();
              return result.get();
            }));
  }
}
