package custody.core.migration;

import custody.api.Write;
import custody.core.log.SinkCall;

/** Has the sink decide the writes in a format 1 entry as 0.2.0 did. */
public final class Format1Writes {
  private Format1Writes() {}

  /**
   * 0.2.0 logged no calendar, and dated payments by its leader's clock. It logged the hashes of a
   * newer worker without reading them, so they must not count now.
   */
  public static SinkCall translate(SinkCall call, long leaderMs) {
    if (call.getCalendarMs() != 0) {
      return call;
    }
    SinkCall.Builder translated = call.toBuilder().setCalendarMs(leaderMs);
    translated
        .getRequestBuilder()
        .getWriteBuilder()
        .getWritesBuilderList()
        .forEach(Write.Builder::clearStateHash);
    return translated.build();
  }
}
