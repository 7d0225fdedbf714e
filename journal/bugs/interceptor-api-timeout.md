# A low `default.api.timeout.ms` disabled the interceptor

Found by an independent test of clients: the whole processed backlog repeated. The interceptor passes the consumer's properties to an Admin, which refuses a
`default.api.timeout.ms` below `request.timeout.ms`, although a consumer accepts it. `BrokerGroupState` has its own timeout, and now omits the property.
Test: `BrokerGroupStateTest`. No cost.
