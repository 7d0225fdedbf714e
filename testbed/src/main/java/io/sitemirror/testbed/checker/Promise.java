package io.sitemirror.testbed.checker;

/** The promises of docs/guarantees.md. */
public enum Promise {
    P1("Local writes are saved and never blocked"),
    P2("Each record is copied exactly once, in order"),
    P3("No loop and no copy of a copy"),
    P4("A translated position never skips a record"),
    P5("Checkpoints are at most 10 s old"),
    P6("The link budget is never exceeded"),
    P7("Uncopied records are delayed, not lost"),
    P8("A record that one survivor holds reaches the other");

    private final String summary;

    Promise(String summary) {
        this.summary = summary;
    }

    public String getSummary() {
        return summary;
    }
}
