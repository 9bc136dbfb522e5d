package dev.fermata.stubs.http;

/**
 * Lets the same client load a system that has other paths than Fermata's, with no proxy between.
 */
public interface ApiPaths {
  ApiPaths FERMATA = new ApiPaths() {};

  /** What to send in place of a request to Fermata. */
  default Request translateRequest(Request request) {
    return request;
  }

  /** What Fermata would have answered to that request. */
  default Response translateResponse(Request request, Response response) {
    return response;
  }
}
