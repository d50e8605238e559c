package custody.cli.job;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.api.Effect;
import custody.api.PastInstruction;
import custody.api.PastStep;
import custody.cli.delivery.Decisions;
import custody.client.JobClient;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A job's history as the command and the console show it, with a row for each event. */
public final class HistoryRows {
  private static final String BASE64 = "base64:";

  /**
   * A cell that does not apply is empty, or 0.
   *
   * @param number an instruction's
   * @param id an instruction's key, or a payment's id
   * @param from its sender, or its payer
   * @param text its body, or its reference
   */
  public record Row(
      long step,
      long timeMs,
      String event,
      long number,
      String id,
      String from,
      String to,
      long amount,
      String currency,
      String text,
      String note) {
    private static Row of(long step, long timeMs, String event, String note) {
      return new Row(step, timeMs, event, 0, "", "", "", 0, "", "", note);
    }
  }

  private HistoryRows() {}

  /**
   * Gives the steps after this one, and then the instructions that were skipped or still wait.
   *
   * @param mostRows of each of the last two
   */
  public static void forEach(JobClient job, long afterStep, long mostRows, Consumer<Row> action) {
    // The inbox is read first, or an instruction that is consumed meanwhile would be in neither.
    var waiting = new TreeMap<Long, PastInstruction>();
    job.inbox().limit(mostRows).forEach(it -> waiting.put(it.getNumber(), it));
    job.steps(afterStep)
        .flatMap(step -> of(step).stream())
        .forEach(row -> {
          waiting.remove(row.number());
          action.accept(row);
        });
    job.skipped()
        .limit(mostRows)
        .forEach(it -> {
          waiting.remove(it.getNumber());
          action.accept(of(0, "skipped", it));
        });
    waiting.values().forEach(it -> action.accept(of(0, "waiting", it)));
  }

  private static List<Row> of(PastStep step) {
    var rows = new ArrayList<Row>();
    step.getInstructionsList().forEach(it -> rows.add(of(step.getStep(), "instruction", it)));
    String note = step.getInDoubt() ? "in doubt" : "in " + step.getZone();
    rows.add(Row.of(step.getStep(), step.getTimeMs(), "step", note));
    for (int i = 0; i < step.getEffectsCount(); i++) {
      Effect it = step.getEffects(i);
      rows.add(
          new Row(
              step.getStep(),
              step.getTimeMs(),
              "payment",
              0,
              step.getIds(i),
              it.getPayer(),
              it.getPayee(),
              it.getAmount(),
              it.getCurrency(),
              it.getReference(),
              ""));
    }
    return rows;
  }

  private static Row of(long step, String event, PastInstruction it) {
    BankAnswer answer = it.getAnswer();
    String outcome = answer.getRejected() ? "rejected" : "paid";
    String erased = it.getErased() ? "the zone no longer has the key to read it" : "";
    return new Row(
        step,
        it.getTimeMs(),
        event,
        it.getNumber(),
        it.hasAnswer() ? answer.getId() : it.getKey(),
        it.hasAnswer() ? "the bank" : it.getSender(),
        "",
        0,
        "",
        it.hasAnswer() ? (outcome + " " + answer.getDetail()).strip() : textOf(it.getBody()),
        it.hasSkipped() ? Decisions.describe("skipped", it.getSkipped()) : erased);
  }

  private static String textOf(ByteString body) {
    return body.isValidUtf8() && !body.toStringUtf8().startsWith(BASE64)
        ? body.toStringUtf8()
        : BASE64 + Base64.getEncoder().encodeToString(body.toByteArray());
  }
}
