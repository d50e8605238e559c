package custody.cli.delivery;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import custody.api.Effect;
import custody.cli.Text;
import custody.client.deliver.Bank.Answer;
import custody.client.deliver.Bank.Line;
import custody.client.deliver.Bank.Outcome;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bodies of a request to the bank and of its reply, as docs/delivery.md gives them. */
final class BankJson {
  private BankJson() {}

  static String request(List<Line> payments) {
    var text = new StringWriter();
    try (var json = new JsonWriter(text)) {
      json.beginObject().name("payments").beginArray();
      for (Line line : payments) {
        Effect effect = line.effect();
        json.beginObject();
        json.name("id").value(line.id());
        json.name("job").value(line.step().getJob());
        json.name("step").value(line.step().getStep());
        json.name("time").value(Text.time(line.step().getTimeMs()));
        json.name("payer").value(effect.getPayer());
        json.name("payee").value(effect.getPayee());
        // Many parsers round a number above 2^53.
        json.name("amount").value(Long.toString(effect.getAmount()));
        json.name("currency").value(effect.getCurrency());
        json.name("reference").value(effect.getReference());
        json.endObject();
      }
      json.endArray().endObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Takes nothing from a reply that is not wholly clear. The exception quotes none of it. */
  static Map<String, Answer> answers(String reply) throws IOException {
    var json = new JsonReader(new StringReader(reply));
    json.setStrictness(Strictness.STRICT);
    try {
      Map<String, Answer> answers = null;
      for (json.beginObject(); json.hasNext(); ) {
        if (json.nextName().equals("answers") && answers == null) {
          answers = readAll(json);
        } else {
          json.skipValue();
        }
      }
      json.endObject();
      if (answers == null || json.peek() != JsonToken.END_DOCUMENT) {
        throw new Unclear("is not one object with the field answers");
      }
      return answers;
    } catch (Unclear e) {
      throw e;
    } catch (IOException | IllegalStateException e) {
      throw new Unclear("is not JSON of the form {\"answers\": [{\"id\": ..., \"outcome\": ...}]}");
    }
  }

  private static Map<String, Answer> readAll(JsonReader json) throws IOException {
    var answers = new HashMap<String, Answer>();
    for (json.beginArray(); json.hasNext(); ) {
      readOne(json, answers);
    }
    json.endArray();
    return answers;
  }

  private static void readOne(JsonReader json, Map<String, Answer> answers) throws IOException {
    String id = "";
    String outcome = "";
    String detail = "";
    boolean tellsJob = false;
    for (json.beginObject(); json.hasNext(); ) {
      switch (json.nextName()) {
        case String _ when json.peek() == JsonToken.NULL -> json.skipValue();
        case "id" -> id = json.nextString();
        case "outcome" -> outcome = json.nextString();
        case "detail" -> detail = json.nextString();
        case "tell_job" -> tellsJob = json.nextBoolean();
        default -> json.skipValue();
      }
    }
    json.endObject();
    var answer = new Answer(outcomeOf(outcome), detail, tellsJob);
    if (!answers.computeIfAbsent(id, _ -> answer).equals(answer)) {
      throw new Unclear("gives one payment two answers");
    }
  }

  private static Outcome outcomeOf(String word) throws Unclear {
    return switch (word) {
      case "paid" -> Outcome.PAID;
      case "rejected" -> Outcome.REJECTED;
      case "retry" -> Outcome.RETRY;
      default -> throw new Unclear("has an outcome that is not paid, rejected or retry");
    };
  }

  private static final class Unclear extends IOException {
    private static final long serialVersionUID = 1;

    Unclear(String how) {
      super("the bank's reply " + how);
    }
  }
}
