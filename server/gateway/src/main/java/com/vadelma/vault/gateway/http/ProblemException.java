package com.vadelma.vault.gateway.http;

/** Ends a request with an error response. It has no stack trace, so refusals stay cheap. */
public class ProblemException extends RuntimeException {
  private final transient Reply reply;

  public ProblemException(Problem problem) {
    this(Reply.ofProblem(problem));
  }

  /** {@code detail} goes to the client. It must not hold a key, a record id or record contents. */
  public ProblemException(Problem problem, String detail) {
    this(Reply.ofProblem(problem, detail));
  }

  ProblemException(Reply reply) {
    super(String.valueOf(reply.problem()), null, false, false);
    this.reply = reply;
  }

  Reply getReply() {
    return reply;
  }
}
