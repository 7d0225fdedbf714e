// Prints each value that a Sarama consumer receives.
// Usage: sarama_consumer BOOTSTRAP_SERVERS GROUP TOPIC COMMIT_INTERVAL_MS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/Shopify/sarama"
)

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(string(message.Value))
		session.MarkMessage(message, "")
	}
	return nil
}

func main() {
	commitInterval, err := time.ParseDuration(os.Args[4] + "ms")
	if err != nil {
		log.Fatal(err)
	}
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Consumer.IsolationLevel = sarama.ReadCommitted
	config.Consumer.Offsets.CommitInterval = commitInterval
	// Without a retention, this release commits with version 1, which Kafka 4 has removed.
	config.Consumer.Offsets.Retention = 7 * 24 * time.Hour
	sarama.Logger = log.Default()
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), os.Args[2], config)
	if err != nil {
		log.Fatal(err)
	}
	defer group.Close()
	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	for running.Err() == nil {
		if err := group.Consume(running, []string{os.Args[3]}, printer{}); err != nil {
			log.Print(err)
			time.Sleep(250 * time.Millisecond)
		}
	}
}
