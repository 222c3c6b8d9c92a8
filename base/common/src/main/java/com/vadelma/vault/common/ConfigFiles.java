package com.vadelma.vault.common;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds configuration files to records, with errors that name the file, the key and the fix. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /**
   * Reads {@code file} in {@code syntax}. Unknown keys are refused, record components without
   * {@code @Nullable} are required, and relative paths start at the file's directory.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public static <T> T read(JsonFactory syntax, Path file, Class<T> type) {
    var paths = new SimpleModule().addDeserializer(Path.class, new PathResolver(file));
    T value;
    try (JsonParser parser = syntax.createParser(readText(file))) {
      value =
          Json.MAPPER
              .copy()
              .registerModule(paths)
              .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
              .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
              .readValue(parser, type);
    } catch (JsonMappingException e) {
      throw new ConfigException(file, formatKey(e), describeFix(e));
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new ConfigException(file + line + ": fix the syntax: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new ConfigException(file + ": fix the syntax: " + e.getMessage(), e);
    }
    if (value == null) {
      throw new ConfigException(file + " has no content; restore it from its bundle");
    }
    Optional<String> missingKey = findMissingKey(value, "");
    if (missingKey.isPresent()) {
      throw new ConfigException(file, missingKey.get(), "is missing; add it");
    }
    return value;
  }

  /** Returns the UTF-8 text of {@code file} without a byte order mark. */
  public static String readText(Path file) {
    try {
      String text = Files.readString(file);
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + " does not exist; check the path", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not UTF-8; save it as UTF-8", e);
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file + " (" + e + "); check the path", e);
    }
  }

  /** Refuses a file whose {@code format_version} is not from 1 to {@code newest}. */
  public static void checkFormatVersion(Path file, int actual, int newest) {
    if (actual < 1 || actual > newest) {
      throw new ConfigException(
          file,
          "format_version",
          "is %d, but release %s reads at most %d; use the release that wrote the file"
              .formatted(actual, Release.VERSION, newest));
    }
  }

  static Optional<String> findMissingKey(@Nullable Object value, String key) {
    if (value == null) {
      return Optional.of(key);
    }
    Optional<String> missingKey = Optional.empty();
    if (value instanceof Collection<?> elements) {
      int index = 0;
      for (Object element : elements) {
        String elementKey = key + "[" + index++ + "]";
        missingKey = missingKey.or(() -> findMissingKey(element, elementKey));
      }
    } else if (value instanceof Record) {
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        Object child = readComponent(value, component);
        if (child != null || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          String name = SnakeCaseStrategy.INSTANCE.translate(component.getName());
          String childKey = key.isEmpty() ? name : key + "." + name;
          missingKey = missingKey.or(() -> findMissingKey(child, childKey));
        }
      }
    }
    return missingKey;
  }

  private static @Nullable Object readComponent(Object owner, RecordComponent component) {
    try {
      component.getAccessor().setAccessible(true);
      return component.getAccessor().invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }

  private static String formatKey(JsonMappingException failure) {
    var key = new StringBuilder();
    for (JsonMappingException.Reference step : failure.getPath()) {
      if (step.getFieldName() == null) {
        key.append('[').append(step.getIndex()).append(']');
      } else {
        key.append(key.isEmpty() ? "" : ".").append(step.getFieldName());
      }
    }
    return key.isEmpty() ? "(top level)" : key.toString();
  }

  private static String describeFix(JsonMappingException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException unknown ->
          "is unknown; use one of "
              + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
      case ValueInstantiationException invalid when invalid.getCause() != null ->
          String.valueOf(invalid.getCause().getMessage());
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "is missing or has the wrong type; set it to " + describeType(mismatch.getTargetType());
      default -> "fix the value: " + failure.getOriginalMessage();
    };
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    }
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String", "Path" -> "a string";
      default -> Collection.class.isAssignableFrom(type) ? "a list" : "a table of keys";
    };
  }

  private static final class PathResolver extends JsonDeserializer<Path> {
    private final Path file;

    PathResolver(Path file) {
      this.file = file.toAbsolutePath();
    }

    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return file.resolveSibling(context.readValue(parser, String.class)).normalize();
    }
  }
}
