import custody.api.MoveTimes;
import custody.drill.record.Call;
import custody.drill.record.Event;
import custody.drill.record.MessageFile;

/**
 * Prints the moves in a drill's record as CSV, for {@code move-table}. Times are in ms after the
 * set-up. Run it as {@code java -cp LIB/custody-cli.jar ListMoves.java RECORD}.
 */
void main(String[] args) {
  var out = new PrintWriter(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
  out.println("job,from,to,due,heard,outcome,waiting,stopping,sealing,signing,verdict,sink");
  long begunUs = 0;
  try (Stream<Event> events = MessageFile.read(Path.of(args[0], "events.pb.gz"), Event.parser())) {
    for (Event event : (Iterable<Event>) events::iterator) {
      if (event.hasBegun()) {
        begunUs = event.getBegun().getTimeUs();
      } else if (begunUs > 0 && event.getCall().getRequest().hasMove()) {
        out.println(row(event.getCall(), begunUs));
      }
    }
  }
  out.flush();
}

String row(Call call, long begunUs) {
  MoveTimes times = call.getReply().getMove().getTimes();
  return Stream.of(
          call.getRequest().getMove().getJob(),
          call.getSite(),
          call.getRequest().getMove().getTo(),
          (call.getDueUs() - begunUs) / 1000,
          (call.getHeardUs() - begunUs) / 1000,
          call.getReply().getMove().getOutcome(),
          times.getWaitingMs(),
          times.getStoppingMs(),
          times.getSealingMs(),
          times.getSigningMs(),
          times.getVerdictMs(),
          times.getSinkMs())
      .map(String::valueOf)
      .collect(Collectors.joining(","));
}
