package com.vadelma.vault.acceptance;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** Checks the relative links in a tree of Markdown files. URLs with a scheme are not checked. */
final class MarkdownLinks {
  private static final Set<String> SKIPPED_DIRECTORIES = Set.of(".git", "target");
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();

  private MarkdownLinks() {}

  /**
   * Returns {@code FILE: DESTINATION} for each link or image whose file is not under {@code
   * rootDirectory}, or whose anchor is not the id of a heading in that file.
   */
  static List<String> findDeadLinks(Path rootDirectory) throws IOException {
    Path root = rootDirectory.toAbsolutePath().normalize();
    Map<Path, Node> documents = parseDocuments(root);
    if (documents.isEmpty()) {
      throw new IOException("there is no Markdown file under " + root);
    }
    var deadLinks = new ArrayList<String>();
    documents.forEach(
        (file, document) -> {
          for (String destination : listDestinations(document)) {
            if (isDead(URI.create(destination), file, root, documents)) {
              deadLinks.add(root.relativize(file) + ": " + destination);
            }
          }
        });
    return deadLinks;
  }

  private static boolean isDead(URI link, Path file, Path root, Map<Path, Node> documents) {
    if (link.isAbsolute()) {
      return false;
    }
    Path target = link.getPath().isEmpty() ? file : file.resolveSibling(link.getPath()).normalize();
    if (link.getFragment() == null) {
      return !target.startsWith(root) || !Files.exists(target);
    }
    Node document = documents.get(target);
    return document == null || !listAnchors(document).contains(link.getFragment());
  }

  private static Map<Path, Node> parseDocuments(Path root) throws IOException {
    var documents = new TreeMap<Path, Node>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes unused) {
            return SKIPPED_DIRECTORIES.contains(directory.getFileName().toString())
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes unused)
              throws IOException {
            if (file.toString().endsWith(".md")) {
              documents.put(file, PARSER.parse(Files.readString(file)));
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return documents;
  }

  private static List<String> listDestinations(Node document) {
    return streamDescendants(document)
        .flatMap(
            node ->
                switch (node) {
                  case Link link -> Stream.of(link.getDestination());
                  case Image image -> Stream.of(image.getDestination());
                  default -> Stream.empty();
                })
        .toList();
  }

  private static List<String> listAnchors(Node document) {
    IdGenerator generator = IdGenerator.builder().build();
    return streamDescendants(document)
        .filter(Heading.class::isInstance)
        .map(heading -> generator.generateId(getText(heading)))
        .toList();
  }

  private static String getText(Node heading) {
    return streamDescendants(heading)
        .map(
            node ->
                switch (node) {
                  case Text text -> text.getLiteral();
                  case Code code -> code.getLiteral();
                  default -> "";
                })
        .collect(Collectors.joining());
  }

  private static Stream<Node> streamDescendants(Node parent) {
    return Stream.iterate(parent.getFirstChild(), child -> child != null, Node::getNext)
        .flatMap(child -> Stream.concat(Stream.of(child), streamDescendants(child)));
  }
}
