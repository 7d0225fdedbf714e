package io.sitemirror.worker.status;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The incidents of a site as its incident topic has them, and those that this worker has yet to store. Thread-safe. */
public final class IncidentLedger {
    private final Map<String, Incident> stored = new HashMap<>();
    private final Map<String, Incident> unstored = new LinkedHashMap<>();
    private final Map<String, String> acknowledgedIds = new HashMap<>();

    /** The incidents whose acknowledgement this worker has yet to store. */
    private final Map<String, Incident> withdrawn = new LinkedHashMap<>();

    /** Derived from the others, so that a report does not visit acknowledged incidents. */
    private final Map<String, Problem> openProblems = new TreeMap<>();

    /** By subject, the keys of the unstored incidents that a successor would not list. */
    private final Map<String, Set<String>> unlistedKeys = new ConcurrentHashMap<>();

    private boolean storeAttached;
    private boolean loaded = true;

    /** Makes {@link #isAwaitingStorage} apply. Without a store, incidents exist only in memory. */
    public synchronized void attachStore() {
        storeAttached = true;
        loaded = false;
    }

    /** The topic has been read to its end. */
    public synchronized void markLoaded() {
        loaded = true;
    }

    public synchronized boolean isLoaded() {
        return loaded;
    }

    /** Adds an incident that this worker has found. Returns whether it is the first open one of its kind and subject. */
    synchronized boolean addIncident(Incident incident) {
        String key = incident.toKey();
        Incident known = findLatest(key);
        if (known != null && known.id().equals(incident.id())) {
            return false;
        }
        boolean first = !openProblems.containsKey(key);
        if (first && storeAttached) {
            unlistedKeys
                    .computeIfAbsent(incident.subject(), unused -> new HashSet<>())
                    .add(key);
        }
        unstored.put(key, incident);
        updateProblem(key);
        return first;
    }

    /** Applies an incident that was read from the topic. */
    public synchronized void applyStored(Incident incident) {
        String key = incident.toKey();
        stored.put(key, incident);
        unstored.computeIfPresent(key, (unused, pending) -> pending.id().equals(incident.id()) ? null : pending);
        if (isOpen(incident) || !unstored.containsKey(key)) {
            unlistedKeys.computeIfPresent(
                    incident.subject(), (unused, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
        }
        updateProblem(key);
    }

    /** Applies an acknowledgement that was read from the topic. It does not cover a later incident. */
    public synchronized void applyAcknowledgement(String key, String incidentId) {
        acknowledgedIds.put(key, incidentId);
        withdrawn.computeIfPresent(key, (unused, pending) -> pending.id().equals(incidentId) ? null : pending);
        updateProblem(key);
    }

    /** Acknowledges an incident that has proved harmless, or that another one has replaced. */
    public synchronized void withdrawIncident(Incident incident) {
        if (storeAttached) {
            withdrawn.put(incident.toKey(), incident);
        } else {
            applyAcknowledgement(incident.toKey(), incident.id());
        }
    }

    /** Lists nothing while an incident is unstored, which may be the replacement of a withdrawn one. */
    public synchronized List<Incident> listWithdrawn(int maxCount) {
        return withdrawn.values().stream()
                .limit(unstored.isEmpty() ? maxCount : 0)
                .toList();
    }

    /** Stores the open incidents again, because the topic has lost records. */
    public synchronized void requeueOpenIncidents() {
        stored.values().stream()
                .filter(this::isOpen)
                .forEach(incident -> unstored.putIfAbsent(incident.toKey(), incident));
    }

    public synchronized List<Incident> listUnstored(int maxCount) {
        return unstored.values().stream().limit(maxCount).toList();
    }

    /** Returns whether a crash now would hide an incident at {@code subject}. It takes no lock. */
    public boolean isAwaitingStorage(String subject) {
        return unlistedKeys.containsKey(subject);
    }

    public synchronized boolean hasOpenIncidents() {
        return !openProblems.isEmpty();
    }

    /** Returns the unacknowledged incidents, ordered by kind and subject. */
    public synchronized List<Incident> listOpenIncidents() {
        return openProblems.keySet().stream()
                .map(key -> Objects.requireNonNull(findLatest(key)))
                .toList();
    }

    public synchronized @Nullable Incident findOpenIncident(String key) {
        return openProblems.containsKey(key) ? findLatest(key) : null;
    }

    synchronized List<Problem> listProblems() {
        return List.copyOf(openProblems.values());
    }

    private @Nullable Incident findLatest(String key) {
        return unstored.getOrDefault(key, stored.get(key));
    }

    private boolean isOpen(Incident incident) {
        return !incident.id().equals(acknowledgedIds.get(incident.toKey()));
    }

    private void updateProblem(String key) {
        Incident latest = findLatest(key);
        if (latest != null && isOpen(latest)) {
            openProblems.put(key, latest.toProblem());
        } else {
            openProblems.remove(key);
        }
    }
}
