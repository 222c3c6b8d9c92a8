package com.vadelma.vault.simulation;

import com.vadelma.vault.shard.core.LeaderContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Divides the cost of tasks among the product's methods, in proportion to stack samples. */
final class CallTree {
  /** Each task's cost in this method and its callees. */
  private final DoubleSummaryStatistics costs = new DoubleSummaryStatistics();

  private final Map<String, CallTree> calleesByName = new TreeMap<>();

  void addTask(double cost, List<StackTraceElement[]> samples) {
    addPaths(cost, samples.stream().map(CallTree::toCallPath).toList(), 0);
  }

  private void addPaths(double cost, List<List<String>> paths, int depth) {
    costs.accept(cost);
    paths.stream()
        .filter(path -> path.size() > depth)
        .collect(Collectors.groupingBy(path -> path.get(depth)))
        .forEach(
            (name, calleePaths) ->
                calleesByName
                    .computeIfAbsent(name, _ -> new CallTree())
                    .addPaths(cost * calleePaths.size() / paths.size(), calleePaths, depth + 1));
  }

  /** Returns the product's named methods on {@code stack}, outermost first. */
  private static List<String> toCallPath(StackTraceElement[] stack) {
    var path = new ArrayList<String>();
    for (StackTraceElement frame : Arrays.asList(stack).reversed()) {
      String className = frame.getClassName();
      if (className.startsWith("com.vadelma.")
          && !className.startsWith(CallTree.class.getPackageName())
          && !className.equals(LeaderContext.class.getName())
          && !frame.getMethodName().startsWith("lambda$")) {
        path.add(formatMethod(frame));
      }
    }
    return path;
  }

  /** Returns the names of the class, without its package, and of the method. */
  static String formatMethod(StackTraceElement frame) {
    String className = frame.getClassName();
    return className.substring(className.lastIndexOf('.') + 1) + "." + frame.getMethodName();
  }

  /** Returns the cost of the most expensive task, or 0 if there is none. */
  double getMaxCost() {
    return Math.max(0, costs.getMax());
  }

  /** Returns a table of the methods in which some task spent at least {@code minCost}. */
  String formatTable(double minCost) {
    var table = new StringBuilder("   longest      total   tasks  method\n");
    appendRows(table, "", "all tasks", minCost);
    return table.toString();
  }

  private void appendRows(StringBuilder table, String indent, String name, double minCost) {
    List<Map.Entry<String, CallTree>> callees =
        calleesByName.entrySet().stream()
            .filter(callee -> callee.getValue().getMaxCost() >= minCost)
            .sorted(Comparator.comparingDouble(callee -> -callee.getValue().costs.getSum()))
            .toList();
    // Joins a method and the callee that has nearly all of its cost in one row.
    if (!indent.isEmpty()
        && callees.size() == 1
        && callees.getFirst().getValue().costs.getSum() > 0.9 * costs.getSum()) {
      String joinedName = name + " > " + callees.getFirst().getKey();
      callees.getFirst().getValue().appendRows(table, indent, joinedName, minCost);
      return;
    }
    table.append(
        String.format(
            Locale.ROOT,
            "%10.1f %10.0f %7d  %s%s%n",
            getMaxCost(),
            costs.getSum(),
            costs.getCount(),
            indent,
            name));
    callees.forEach(
        callee -> callee.getValue().appendRows(table, indent + "  ", callee.getKey(), minCost));
  }
}
