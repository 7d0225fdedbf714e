package io.sitemirror.testbed.shaper;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** The shaper's control protocol: each request is the JSON body of a POST to {@link #PATH}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(ControlRequest.AddCuts.class),
    @JsonSubTypes.Type(ControlRequest.RemoveCuts.class),
    @JsonSubTypes.Type(ControlRequest.GetShape.class),
    @JsonSubTypes.Type(ControlRequest.SetShape.class),
    @JsonSubTypes.Type(ControlRequest.GetByteCounts.class),
    @JsonSubTypes.Type(ControlRequest.GetTrafficSeries.class)
})
sealed interface ControlRequest {
    String PATH = "/v1/control";

    /** Returns the value of the JSON response. */
    Object applyTo(Shaper shaper);

    record AddCuts(List<Cut> cuts) implements ControlRequest {
        @Override
        public Object applyTo(Shaper shaper) {
            shaper.addCuts(cuts);
            return true;
        }
    }

    record RemoveCuts(String endpoint, String cause) implements ControlRequest {
        @Override
        public Object applyTo(Shaper shaper) {
            shaper.removeCuts(endpoint, cause);
            return true;
        }
    }

    record GetShape(String link) implements ControlRequest {
        @Override
        public Object applyTo(Shaper shaper) {
            return shaper.getLink(link).getShape();
        }
    }

    record SetShape(String link, LinkShape shape) implements ControlRequest {
        @Override
        public Object applyTo(Shaper shaper) {
            shaper.getLink(link).setShape(shape);
            return true;
        }
    }

    record GetByteCounts(Flow flow) implements ControlRequest {
        @Override
        public Object applyTo(Shaper shaper) {
            return shaper.getByteCounts(flow);
        }
    }

    record GetTrafficSeries(List<Flow> flows, long sinceEpochMillis) implements ControlRequest {
        @Override
        public Object applyTo(Shaper shaper) {
            return shaper.getTrafficSeries(flows, sinceEpochMillis);
        }
    }
}
