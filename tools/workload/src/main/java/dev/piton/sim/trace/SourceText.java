package dev.piton.sim.trace;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.random.RandomGenerator;

/** Generates text that compresses like source code: fixed syntax around a few local identifiers. */
public final class SourceText {
  private static final List<String> WORDS =
      List.of(
          ("account action adapter agent alert archive asset audit batch billing block broker"
                  + " buffer build cache channel client cluster codec column config context cursor"
                  + " device domain driver engine entry event export factory field filter format"
                  + " gateway graph handler header image index ingest invoice journal kernel layout"
                  + " acknowledgedLands limit loader locale manager media metric model monitor network offset"
                  + " order packet parser payment planner policy pool profile query queue reader"
                  + " record region render report request result route runtime schema search"
                  + " segment server session shard signal socket source state storage stream table"
                  + " target task token topic trace update user value vector window worker writer")
              .split(" "));

  /** In a template, {@code $} is an identifier and {@code #} a number. */
  private static final List<String> TEMPLATES =
      List.of(
          "",
          "    }",
          "  }",
          "  @Override",
          "  private static final int $ = #;",
          "  public void $(String $, long $) throws IOException {",
          "    if ($ == null || $.isEmpty()) {",
          "      throw new IllegalArgumentException(\"$ is invalid: \" + $);",
          "    for (int index = 0; index < $.size(); index++) {",
          "      $.add($.get(index));",
          "    final List<String> $ = new ArrayList<>(#);",
          "    return $.stream().map(this::$).collect(Collectors.toList());",
          "    // Returns the $ of the $, or null if there is none.",
          "    this.$ = Objects.requireNonNull($);",
          "    assertThat($.$()).isEqualTo(#);");

  private SourceText() {}

  /** Returns a lowercase word. */
  public static String pickWord(RandomGenerator random) {
    return WORDS.get(random.nextInt(WORDS.size()));
  }

  /** Returns exactly {@code sizeBytes} of ASCII text that ends with a newline, unless empty. */
  public static byte[] generate(RandomGenerator random, int sizeBytes) {
    String[] identifiers = new String[Math.clamp(sizeBytes / 200, 3, 200)];
    for (int index = 0; index < identifiers.length; index++) {
      String second = pickWord(random);
      identifiers[index] =
          pickWord(random) + Character.toUpperCase(second.charAt(0)) + second.substring(1);
    }
    StringBuilder text = new StringBuilder(sizeBytes + 200);
    // A random first line makes even a very short text differ from the one that it replaces.
    text.append(Long.toString(random.nextLong() >>> 1, 36)).append(":\n");
    while (text.length() < sizeBytes) {
      String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
      for (int index = 0; index < template.length(); index++) {
        switch (template.charAt(index)) {
          case '$' -> text.append(identifiers[random.nextInt(identifiers.length)]);
          case '#' -> text.append(random.nextInt(10_000));
          default -> text.append(template.charAt(index));
        }
      }
      text.append('\n');
    }
    text.setLength(sizeBytes);
    if (sizeBytes > 0) {
      text.setCharAt(sizeBytes - 1, '\n');
    }
    return text.toString().getBytes(US_ASCII);
  }
}
