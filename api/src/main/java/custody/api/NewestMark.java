package custody.api;

/** The mark that a zone or a worker holds of one shard of the sink (R14). */
public final class NewestMark {
  private Mark mark = Mark.getDefaultInstance();

  public Mark get() {
    return mark;
  }

  /**
   * Keeps it if it is newer. It must have come from the shard itself, on the present connection, or
   * to a worker from its own zone.
   */
  public void hear(Mark heard) {
    if (heard.getPosition() > mark.getPosition()) {
      mark = heard;
    }
  }

  public Request.Builder showIn(Request.Builder request) {
    return mark.getPosition() == 0 ? request : request.setMark(mark);
  }
}
