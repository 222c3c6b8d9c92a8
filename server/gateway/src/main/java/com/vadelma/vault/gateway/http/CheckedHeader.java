package com.vadelma.vault.gateway.http;

import com.vadelma.vault.network.ApiHeaders;
import com.vadelma.vault.network.IndexKeysHeader;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The rare request headers that change what a request means, so each is honoured or refused. */
enum CheckedHeader {
  CONTENT_DIGEST("Content-Digest"),
  REPR_DIGEST("Repr-Digest"),
  DIGEST("Digest"),
  CONTENT_MD5("Content-MD5"),
  CONTENT_ENCODING("Content-Encoding"),
  CONTENT_RANGE("Content-Range"),
  RANGE("Range"),
  IF_RANGE("If-Range"),
  IF_MODIFIED_SINCE("If-Modified-Since"),
  IF_UNMODIFIED_SINCE("If-Unmodified-Since"),
  IF("If"),
  IF_NONE_EXIST("If-None-Exist"),
  EXPECT("Expect"),
  PREFER("Prefer"),
  SECURITY_CONTEXT("X-Security-Context"),
  INDEX_KEYS(IndexKeysHeader.NAME),
  METHOD(ApiHeaders.METHOD),
  PRIORITY(ApiHeaders.PRIORITY),
  REQUEST_ID(ApiHeaders.REQUEST_ID),
  START_TIME(ApiHeaders.START_TIME),
  WATCH_ABSENCE(ApiHeaders.WATCH_ABSENCE),
  X_HTTP_METHOD_OVERRIDE("X-HTTP-Method-Override"),
  X_HTTP_METHOD("X-HTTP-Method"),
  X_METHOD_OVERRIDE("X-Method-Override");

  private static final CheckedHeader[] VALUES = values();

  private final String fieldName;

  CheckedHeader(String fieldName) {
    this.fieldName = fieldName;
  }

  static @Nullable CheckedHeader findHeader(CharSequence name) {
    for (CheckedHeader header : VALUES) {
      if (AsciiString.contentEqualsIgnoreCase(header.fieldName, name)) {
        return header;
      }
    }
    return null;
  }

  /** Refuses the request unless the gateway honours {@code value}, or a whole response does. */
  void checkValue(String value, RequestHead head) {
    switch (this) {
      case CONTENT_DIGEST, REPR_DIGEST, DIGEST, CONTENT_MD5 -> {} // See BodyDigests.
      case CONTENT_ENCODING -> {
        if (!value.isEmpty() && !value.equalsIgnoreCase("identity")) {
          throw new ProblemException(Problem.UNSUPPORTED_ENCODING);
        }
      }
      case CONTENT_RANGE -> throw createFailure("is not supported. Send the whole record.");
      case RANGE, IF_RANGE, IF_MODIFIED_SINCE -> {
        if (!head.isRead()) {
          throw createFailure("applies only to GET and HEAD. Remove it, or use If-Match.");
        }
      }
      case IF_UNMODIFIED_SINCE -> {
        // Ignored beside If-Match (RFC 9110, section 13.1.4), and refused without it.
        if (head.ifMatch == null) {
          throw createFailure("is not supported, since records have no date. Use If-Match.");
        }
      }
      case IF -> throw createFailure("is not supported. Use If-Match.");
      case IF_NONE_EXIST -> {
        if (!head.isConditionalCreate) {
          throw createFailure("applies only to POST /fhir/Type. Use PUT with If-None-Match: *.");
        }
      }
      case INDEX_KEYS -> {
        if (!head.storesRecord) {
          throw createFailure("applies only to the store of one record. Remove it.");
        }
      }
      case METHOD -> {
        if (!value.equals(head.method)) {
          throw createFailure("must be PUT or DELETE, on a POST for one record. Correct it.");
        }
      }
      case PRIORITY -> {
        if (!value.equals(ApiHeaders.BULK_PRIORITY)) {
          throw createFailure("must be bulk. Remove it from an interactive request.");
        }
      }
      case REQUEST_ID -> {
        if (head.findRequestId() == null) {
          throw createFailure("must be 1 to 64 letters, digits and hyphens. Use a random UUID.");
        }
      }
      case START_TIME -> {
        if (head.idempotencyKey == null) {
          throw createFailure("applies only to a write with an Idempotency-Key. Remove it.");
        }
      }
      case WATCH_ABSENCE -> {
        if (!value.equals("true") || !head.method.equals("HEAD")) {
          throw createFailure("must be true, on a HEAD for one record. Correct it.");
        }
      }
      case PREFER, SECURITY_CONTEXT -> {} // See FhirResourceCall.
      case EXPECT -> throw createFailure("supports only 100-continue. Remove it.");
      case X_HTTP_METHOD_OVERRIDE, X_HTTP_METHOD, X_METHOD_OVERRIDE ->
          throw createFailure("is not supported. Send the request with that method.");
    }
  }

  ProblemException createFailure(String cause) {
    return new ProblemException(Problem.INVALID_HEADER, "The header " + fieldName + " " + cause);
  }

  String getFieldName() {
    return fieldName;
  }
}
