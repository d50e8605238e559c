package custody.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The pages of a checkout, or of an unpacked release. */
public final class Manual {
  private static final Pattern LINK = Pattern.compile("]\\((?!http)([^)#\\s]*)#?([^)\\s]*)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  private Manual() {}

  /** Those that lead to no page or no heading, from the top pages and from those folders. */
  public static List<String> brokenLinks(Path root, String... folders) throws IOException {
    var pages = new ArrayList<>(List.of(root.resolve("README.md"), root.resolve("CHANGELOG.md")));
    for (String folder : folders) {
      try (var files = Files.walk(root.resolve(folder))) {
        files.filter(it -> it.toString().endsWith(".md")).forEach(pages::add);
      }
    }
    var broken = new ArrayList<String>();
    for (Path page : pages) {
      String prose = Files.readString(page).replaceAll("`[^`\n]*`", "code");
      for (MatchResult link : LINK.matcher(prose).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || !(link.group(2).isEmpty() || hasHeading(target, link.group(2)))) {
          broken.add(page + ": " + link.group());
        }
      }
    }
    return broken;
  }

  private static boolean hasHeading(Path page, String anchor) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(it ->
            it.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w\\- ]", "").replace(' ', '-'))
        .anyMatch(anchor::equals);
  }
}
