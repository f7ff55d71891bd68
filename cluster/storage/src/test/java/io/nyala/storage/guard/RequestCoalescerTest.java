package io.nyala.storage.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class RequestCoalescerTest {
    @Test
    void aCallNeverGetsTheResultOfAnEarlierRequest() throws InterruptedException {
        BlockingQueue<CompletableFuture<Integer>> requests = new LinkedBlockingQueue<>();
        RequestCoalescer<Integer> coalescer = new RequestCoalescer<>(() -> {
            CompletableFuture<Integer> request = new CompletableFuture<>();
            requests.add(request);
            return request;
        });
        CompletableFuture<Integer> first = coalescer.requestResult();
        CompletableFuture<Integer> second = coalescer.requestResult();
        coalescer.requestResult().cancel(false);

        CompletableFuture<Integer> stalledRequest = requests.take();
        requests.take().complete(2);
        stalledRequest.complete(1);

        assertThat(List.of(first.join(), second.join())).containsExactly(1, 2);
    }
}
