package io.sitemirror.worker.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicAccessTest {
    /** An ACL is {@code PERMISSION OPERATION PRINCIPAL HOST NAME}, and a name that ends with {@code +} is a prefix. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DENY_BY_DEFAULT  | ALLOW READ a * t                    | DENY_BY_DEFAULT  | ALLOW READ a * n.+                    | ''
            DENY_BY_DEFAULT  | ALLOW READ a * t                    | DENY_BY_DEFAULT  | ALLOW ALL b * *                       | User:b
            DENY_BY_DEFAULT  | ALLOW READ a * t                    | DENY_BY_DEFAULT  | ALLOW ALL b * *;DENY READ b * n.t     | ''
            DENY_BY_DEFAULT  | ALLOW READ a * t                    | DENY_BY_DEFAULT  | ALLOW WRITE b * *;ALLOW READ b * n.u+ | ''
            DENY_BY_DEFAULT  | ALLOW READ * * *;DENY ALL a * t+    | DENY_BY_DEFAULT  | ALLOW READ * * *                      | User:a
            DENY_BY_DEFAULT  | ALLOW READ a * t;DENY DESCRIBE a * t | DENY_BY_DEFAULT | ALLOW READ a * n.t                    | User:a
            DENY_BY_DEFAULT  | ALLOW READ a 10.0.0.1 t             | DENY_BY_DEFAULT  | ALLOW READ a * n.t                    | User:a
            DENY_BY_DEFAULT  | ALLOW READ a * t;DENY READ * 10.0.0.1 t | DENY_BY_DEFAULT | ALLOW READ a * n.t                 | User:a
            DENY_BY_DEFAULT  | ALLOW READ a * t                    | DENY_BY_DEFAULT  | ALLOW READ a 10.0.0.1 n.t             | ''
            DENY_BY_DEFAULT  | ALLOW READ a * t                    | NO_AUTHORIZER    | ''                                    | User:*
            DENY_BY_DEFAULT  | ALLOW READ * * t                    | NO_AUTHORIZER    | ''                                    | ''
            DENY_BY_DEFAULT  | ''                                  | ALLOW_BY_DEFAULT | ALLOW READ a * other                  | User:*
            ALLOW_BY_DEFAULT | ALLOW READ a * other                | ALLOW_BY_DEFAULT | ''                                    | ''
            ALLOW_BY_DEFAULT | ALLOW WRITE a * t                   | DENY_BY_DEFAULT  | ALLOW READ a * n.t                    | User:a
            """)
    void findsThePrincipalsThatOnlyTheCopyAdmits(
            AclPolicy originPolicy, String originAcls, AclPolicy targetPolicy, String targetAcls, String expected) {
        Set<String> readers = parseAccess(targetPolicy, targetAcls)
                .findAdditionalReaders("n.t", parseAccess(originPolicy, originAcls), "t");

        assertThat(String.join(",", readers)).isEqualTo(expected);
    }

    @Test
    void findsWritersUnlessTheyAreDenied() {
        TopicAccess access = parseAccess(
                AclPolicy.ALLOW_BY_DEFAULT,
                "ALLOW ALL a * n.+;ALLOW WRITE b * n.t;DENY WRITE b * n.+;ALLOW READ c * n.t");

        assertThat(access.findWriters("n.t")).containsExactly("User:a");
        assertThat(access.findWriters("other")).containsExactly("User:*");
    }

    private static TopicAccess parseAccess(AclPolicy policy, String acls) {
        return new TopicAccess(
                policy,
                Arrays.stream(acls.split(";"))
                        .filter(acl -> !acl.isEmpty())
                        .map(acl -> acl.split(" "))
                        .map(fields -> new AclBinding(
                                new ResourcePattern(
                                        ResourceType.TOPIC,
                                        fields[4].replace("+", ""),
                                        fields[4].endsWith("+") ? PatternType.PREFIXED : PatternType.LITERAL),
                                new AccessControlEntry(
                                        "User:" + fields[2],
                                        fields[3],
                                        AclOperation.valueOf(fields[1]),
                                        AclPermissionType.valueOf(fields[0]))))
                        .collect(Collectors.toSet()));
    }
}
