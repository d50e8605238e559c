package custody.server.postgres;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PGPropertyUtil;

/** Opens connections to the sink's database. The URL may hold a password, so none shows it. */
public final class Connector {
  private static final String LOOPBACK_HOSTS = "((localhost|127\\.0\\.0\\.1|\\[::1])(,|$))+";

  /**
   * These quote the URL, or a part of it. Held, since the JDK forgets a logger that nobody holds.
   */
  private static final List<Logger> INDISCREET =
      List.of(
          Logger.getLogger(Driver.class.getName()),
          Logger.getLogger(PGPropertyUtil.class.getName()));

  private static final Pattern HOSTS = Pattern.compile("(jdbc:postgresql://)([^/?]*)(.*)");

  /** One for each host, since the driver looks a list of them up in .pgpass as a single name. */
  private final List<String> urls;

  private final Properties defaults = new Properties();

  /** Throws {@link IllegalArgumentException} if it is no such URL. */
  public Connector(String url) {
    INDISCREET.forEach(logger -> logger.setLevel(Level.OFF));
    Properties parsed = Driver.parseURL(url, null);
    // The driver would take psql's ROLE:PASSWORD@HOST for a host's name, and look it up.
    if (parsed == null || hosts(parsed).contains("@")) {
      throw new IllegalArgumentException(
          "the setting ledger must look like jdbc:postgresql://HOST:PORT/DATABASE?user=ROLE");
    }
    Matcher parts = HOSTS.matcher(url);
    List<String> eachHost =
        parts.matches()
            ? Splitter.on(',')
                .splitToStream(parts.group(2))
                .map(host -> parts.group(1) + host + parts.group(3))
                .toList()
            : List.of(url);
    urls = Stream.concat(preferred(eachHost, parsed), eachHost.stream()).toList();
    boolean local = hosts(parsed).matches(LOOPBACK_HOSTS);
    // The driver's own default takes any certificate, or none.
    PGProperty.SSL_MODE.set(defaults, local ? "prefer" : "verify-full");
    PGProperty.TARGET_SERVER_TYPE.set(defaults, "primary");
    PGProperty.HOST_RECHECK_SECONDS.set(defaults, 0);
    PGProperty.CONNECT_TIMEOUT.set(defaults, 2);
    PGProperty.SOCKET_TIMEOUT.set(defaults, 10);
    // A pooler may give each transaction another session, which lacks the last one's statements.
    PGProperty.PREPARE_THRESHOLD.set(defaults, 0);
    // The server's details of an error quote rows, which are not for logs or other zones.
    PGProperty.LOG_SERVER_ERROR_DETAIL.set(defaults, false);
  }

  /**
   * The driver sees one host at a time, so it cannot prefer one. A first pass therefore asks each
   * host to be a primary. The last value of a parameter in a URL counts.
   */
  private static Stream<String> preferred(List<String> eachHost, Properties parsed) {
    return "preferPrimary".equals(PGProperty.TARGET_SERVER_TYPE.getOrDefault(parsed))
        ? eachHost.stream().map(url -> url + "&targetServerType=primary")
        : Stream.empty();
  }

  private static String hosts(Properties parsed) {
    return Objects.toString(PGProperty.PG_HOST.getOrDefault(parsed));
  }

  public Sql connect() {
    var failures = new LinkedHashSet<String>();
    for (String url : urls) {
      try {
        return new Sql(Objects.requireNonNull(new Driver().connect(url, defaults)));
      } catch (SQLException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    throw new DatabaseFailure(String.join(" ", failures));
  }
}
