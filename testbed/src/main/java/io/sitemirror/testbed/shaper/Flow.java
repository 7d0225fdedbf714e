package io.sitemirror.testbed.shaper;

/** All traffic from one endpoint to another, whichever of them opened the connection. */
record Flow(String from, String to) {
    Flow reverse() {
        return new Flow(to, from);
    }
}
