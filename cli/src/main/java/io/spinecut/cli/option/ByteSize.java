package io.spinecut.cli.option;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Sizes as people write them: 500, 64KB, 1.5G (powers of 1,000), 256MiB (powers of 1,024). */
public final class ByteSize implements ITypeConverter<Long> {
  private static final String PREFIXES = "kmgt";
  private static final Pattern SIZE =
      Pattern.compile("([0-9]+(?:\\.[0-9]+)?) ?(?:([kmgt])(i)?)?b?", Pattern.CASE_INSENSITIVE);

  @Override
  public Long convert(String text) {
    Matcher size = SIZE.matcher(text);
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size like 500, 64KiB or 1.5GB");
    }
    String prefix = size.group(2);
    int power = prefix == null ? 0 : PREFIXES.indexOf(prefix.toLowerCase(Locale.ROOT)) + 1;
    BigDecimal unit = BigDecimal.valueOf(size.group(3) == null ? 1000 : 1024).pow(power);
    try {
      return new BigDecimal(size.group(1)).multiply(unit).toBigInteger().longValueExact();
    } catch (ArithmeticException e) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
  }

  /** For example, 1.5 GB. */
  public static String format(long bytes) {
    if (bytes < 1000) {
      return bytes + " B";
    }
    int power = Math.min((Long.toString(bytes).length() - 1) / 3, PREFIXES.length());
    char prefix = Character.toUpperCase(PREFIXES.charAt(power - 1));
    return String.format(Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, power), prefix);
  }
}
