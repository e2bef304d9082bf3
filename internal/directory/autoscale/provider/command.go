package provider

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	commandTimeout  = time.Minute
	maxProcessCount = 32
	// refusedExitCode is EX_TEMPFAIL of sysexits.h.
	refusedExitCode = 75
	// throttledExitCode is EX_UNAVAILABLE.
	throttledExitCode = 69
)

// Command is a Provider that runs an operator's executable, without a shell,
// with one of these argument lists appended:
//
//	v1 launch ID           exit 0 when started or already existing, 75 when refused, 69 when throttled
//	v1 launch-batch ID...  the same; unless it exits with 0, it prints the IDs that it started
//	v1 list                print one "ID STATE" line per instance
//	v1 terminate ID        exit 0 when terminated or unknown
//
// A launch has its token in the variable VOKALO_LAUNCH_TOKEN, and a batch its tokens in VOKALO_LAUNCH_TOKENS.
type Command struct {
	arguments []string
	signToken TokenSigner
	batcher   *batcher // nil unless EnableBatches was called
	// semaphore bounds the processes that launch or terminate.
	semaphore chan struct{}
}

// NewCommand returns a Provider that runs arguments[0] with arguments[1:]. Only Launch needs signToken.
func NewCommand(arguments []string, signToken TokenSigner) (*Command, error) {
	if len(arguments) == 0 {
		return nil, errors.New("provider command is empty")
	}
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return nil, fmt.Errorf("provider command: %w", err)
	}
	semaphore := make(chan struct{}, maxProcessCount)
	return &Command{arguments: slices.Clone(arguments), signToken: signToken, semaphore: semaphore}, nil
}

// Launch implements Provider.
func (c *Command) Launch(ctx context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	if c.batcher != nil {
		return c.batcher.launch(ctx, id)
	}
	_, err := c.runLimitedHook(ctx, []string{"VOKALO_LAUNCH_TOKEN=" + c.signToken(id)}, "launch", id)
	return classifyLaunchError(err)
}

// EnableBatches makes concurrent launches share calls of launch-batch with up to maxSize IDs.
// Call it before any launch.
func (c *Command) EnableBatches(maxSize int) {
	c.batcher = &batcher{maxSize: maxSize, launchBatch: c.launchBatch}
}

func (c *Command) launchBatch(ctx context.Context, ids []string) (started map[string]bool, err error) {
	var tokens []string
	for _, id := range ids {
		tokens = append(tokens, c.signToken(id))
	}
	variables := []string{"VOKALO_LAUNCH_TOKENS=" + strings.Join(tokens, " ")}
	output, err := c.runLimitedHook(ctx, variables, append([]string{"launch-batch"}, ids...)...)
	startedIDs := strings.Fields(output)
	if err == nil {
		startedIDs = ids
	}
	started = map[string]bool{}
	for _, id := range startedIDs {
		started[id] = true
	}
	return started, classifyLaunchError(err)
}

func classifyLaunchError(err error) error {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == refusedExitCode {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	} else if ok && exit.ExitCode() == throttledExitCode {
		return fmt.Errorf("%w: %w", ErrThrottled, err)
	}
	return err
}

// List implements Provider.
func (c *Command) List(ctx context.Context) ([]Instance, error) {
	output, err := c.runHook(ctx, nil, "list")
	if err != nil {
		return nil, err
	}
	instances, err := parseInstanceLines(output)
	if err != nil {
		return nil, fmt.Errorf("output of %s list: %w", c.arguments[0], err)
	}
	return instances, nil
}

// Terminate implements Provider.
func (c *Command) Terminate(ctx context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	_, err := c.runLimitedHook(ctx, nil, "terminate", id)
	return err
}

// runLimitedHook is runHook once fewer than maxProcessCount of its calls are running.
func (c *Command) runLimitedHook(ctx context.Context, variables []string, operation ...string) (string, error) {
	c.semaphore <- struct{}{}
	defer func() { <-c.semaphore }()
	return c.runHook(ctx, variables, operation...)
}

// runHook returns the command's output, also if it fails.
func (c *Command) runHook(ctx context.Context, variables []string, operation ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.arguments[0], slices.Concat(c.arguments[1:], []string{"v1"}, operation)...)
	command.Env = append(command.Environ(), variables...)
	// The timeout also ends the command's children, so that none of them launches an instance later.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	stdout, stderr, err := runCommand(command)
	if err != nil {
		call := c.arguments[0] + " " + strings.Join(operation[:min(len(operation), 2)], " ")
		return stdout, fmt.Errorf("%s: %w: %.200q", call, err, strings.TrimSpace(stderr))
	}
	if len(stdout) > maxListBytes {
		return "", fmt.Errorf("output of %s %s exceeds %d bytes", c.arguments[0], operation[0], maxListBytes)
	}
	return stdout, nil
}

func parseInstanceLines(output string) ([]Instance, error) {
	var instances []Instance
	for line := range strings.Lines(output) {
		switch fields := strings.Fields(line); len(fields) {
		case 0:
		case 2:
			instances = append(instances, Instance{ID: fields[0], State: State(fields[1])})
		default:
			return nil, fmt.Errorf("line %.80q is not \"ID STATE\"", line)
		}
	}
	if err := validateInstances(instances); err != nil {
		return nil, err
	}
	return instances, nil
}
