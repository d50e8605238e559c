package custody.core.live;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import custody.api.JobInfo;
import custody.api.JobInfoOrBuilder;
import custody.api.PausedJobs;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds what only the sink knows to a zone's answers to {@code GetJob} and {@code ListJobs}. */
public record SinksPart(SendHandler sends) {
  /** The way to answer any query. */
  public Answer answer(Request request, Answer answer) {
    if (request.hasGetJob()
        && !request.getGetJob().getWithoutSink()
        && !request.getGetJob().hasMove()) {
      return answer.through(reply -> addToJob(reply, answer));
    } else if (request.hasListJobs() && !request.getListJobs().getWithoutSink()) {
      return answer.through(reply -> addToPage(reply, answer));
    }
    return answer;
  }

  private void addToJob(Reply reply, Answer answer) {
    if (!isHeld(reply.getGetJob())) {
      answer.caller().accept(reply);
      return;
    }
    Reply.Builder whole = reply.toBuilder();
    JobInfo.Builder job = whole.getGetJobBuilder();
    sends
        .looksFor(job.getJob())
        .look(
            List.of(job.getJob()),
            seen -> {
              add(seen, 0, job);
              String late = sends.lateChange(job.getJob(), seen);
              if (!late.isEmpty()) {
                job.setProblem(job.getProblem().isEmpty() ? late : job.getProblem() + "; " + late);
              }
              answer.send(whole);
            });
  }

  private void addToPage(Reply reply, Answer answer) {
    if (reply.getListJobs().getJobsList().stream().noneMatch(SinksPart::isHeld)) {
      answer.caller().accept(reply);
      return;
    }
    Reply.Builder whole = reply.toBuilder();
    Map<ShardLooks, List<JobInfo.Builder>> byShard =
        whole.getListJobsBuilder().getJobsBuilderList().stream()
            .filter(SinksPart::isHeld)
            .collect(groupingBy(job -> sends.looksFor(job.getJob()), LinkedHashMap::new, toList()));
    var awaited = new HashSet<>(byShard.keySet());
    byShard.forEach((shard, jobs) ->
        shard.look(
            jobs.stream().map(JobInfo.Builder::getJob).toList(),
            seen -> {
              for (int i = 0; i < jobs.size(); i++) {
                add(seen, i, jobs.get(i));
              }
              awaited.remove(shard);
              if (awaited.isEmpty()) {
                answer.send(whole);
              }
            }));
  }

  private static boolean isHeld(JobInfoOrBuilder job) {
    return switch (job.getStatus()) {
      case WAITING, RUNNING, FAILED, SEALED, LOST -> true;
      case DEPARTED, RETIRED, DISPUTED, STRANDED, STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  private static void add(ShardLooks.Seen seen, int index, JobInfo.Builder job) {
    if (seen.problem().isEmpty()) {
      var _ = PausedJobs.mark(job, seen.heads().get(index).getPaused());
    } else {
      job.setSinkProblem(seen.problem());
    }
  }
}
