package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import javax.management.JMException;
import org.junit.jupiter.api.Test;

class BlockingCompilationTest {
    @Test
    void theJvmAcceptsAndClearsTheDirective() throws JMException {
        BlockingCompilation.enableBlocking();
        String directives = BlockingCompilation.runCommand("compilerDirectivesPrint");
        BlockingCompilation.disableBlocking();

        assertThat(directives).containsOnlyOnce("BackgroundCompilation:false");
        assertThat(BlockingCompilation.runCommand("compilerDirectivesPrint"))
                .doesNotContain("BackgroundCompilation:false");
    }
}
