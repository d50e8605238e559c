package custody.drill.proxy;

/** One direction between two sites. */
public record SitePair(String from, String to) {
  SitePair reversed() {
    return new SitePair(to, from);
  }
}
